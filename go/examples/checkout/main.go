// Checkout sells a seat, and can be repeated safely: the order's number makes it idempotent.
package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log"
	"time"

	"leasehold.example/leasehold.git/go/leasehold"
)

const soldOut = "sold out"

// chargeCard stands in for a payment provider, which charges once for each key however often it is called.
func chargeCard(ctx context.Context, idempotencyKey string) error { return context.Cause(ctx) }

// refundCard gives back what was charged under that key, if anything was, and takes no more under it.
func refundCard(ctx context.Context, idempotencyKey string) error { return context.Cause(ctx) }

// checkout may have charged the card even if it fails, so submit the same order again then.
func checkout(ctx context.Context, db *leasehold.Client, order, buyer, seat string) (result string, err error) {
	err = db.Run(ctx, func(txn *leasehold.Txn) error {
		earlier, err := txn.Lock(ctx, []string{"order/" + order})
		if err != nil {
			return err
		}
		if earlier[0] != nil {
			if result = "already done"; string(earlier[0]) == soldOut {
				result = soldOut
			}
			return nil
		}
		_, err = txn.LockIf(ctx, []leasehold.Expect{leasehold.Absent(seat)})
		if errors.Is(err, leasehold.ErrUnexpected) {
			// An order that is refunded must never get a seat, even if this one comes free.
			result = soldOut
			return txn.Put("order/"+order, []byte(soldOut))
		} else if err != nil {
			return err
		}
		// The payment is called off as soon as the seat may be gone.
		held, cancel := txn.WhileHeld(ctx)
		defer cancel()
		if err := chargeCard(held, order); err != nil {
			return err
		}
		result = "bought"
		return errors.Join(txn.Put(seat, []byte(buyer)), txn.Put("order/"+order, []byte(seat)))
	})
	if err == nil && result == soldOut {
		// An earlier attempt may have charged the card, and then lost its lease.
		err = refundCard(ctx, order)
	}
	return result, err
}

func main() {
	db, err := leasehold.Open("", leasehold.Name("checkout example"))
	if err != nil {
		log.Fatal(err)
	}
	defer db.Close()
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()

	seat, annsOrder := "seat/{show-"+rand.Text()+"}/A-17", rand.Text()
	for _, click := range []struct{ buyer, order string }{{"ann", annsOrder}, {"ann", annsOrder}, {"bob", rand.Text()}} {
		result, err := checkout(ctx, db, click.order, click.buyer, seat)
		if err != nil {
			log.Fatal(err)
		}
		fmt.Printf("%s: %s\n", click.buyer, result)
	}
}

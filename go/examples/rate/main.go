// Rate measures checkouts a second from one process.
//
// Each locks 1-4 adjacent seats and an account, writes them and a 300-byte order, and commits. Accounts count their
// orders, and the sum is checked afterwards.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"time"

	"leasehold.example/leasehold.git/go/leasehold"
)

func checkout(ctx context.Context, db *leasehold.Client, run uint32, hold time.Duration) error {
	keys := []string{fmt.Sprintf("account/%x/%d", run, rand.N(1_000_000))}
	show, first, order := rand.N(10_000), rand.N(100_000), fmt.Sprintf("order/%x", rand.Uint64())
	for seat := range 1 + rand.N(4) {
		keys = append(keys, fmt.Sprintf("seat/{%x-%d}/%d", run, show, first+seat))
	}
	return db.Run(ctx, func(txn *leasehold.Txn) error {
		values, err := txn.Lock(ctx, keys)
		if err != nil {
			return err
		}
		time.Sleep(hold)
		orders, _ := strconv.Atoi(string(values[0]))
		err = errors.Join(txn.Put(keys[0], []byte(strconv.Itoa(orders+1))), txn.Put(order, fmt.Appendf(nil, "%-300s", order)))
		for _, seat := range keys[1:] {
			err = errors.Join(err, txn.Put(seat, []byte(order)))
		}
		return err
	})
}

func must(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func main() {
	buyers := flag.Int("buyers", 256, "how many buy at once")
	length := flag.Duration("for", 10*time.Second, "for how long")
	hold := flag.Duration("hold", 0, "how long each holds its locks, which the latency leaves out")
	flag.Parse()
	db, err := leasehold.Open("")
	must(err)
	defer db.Close()

	ctx, run, start := context.Background(), rand.Uint32(), time.Now()
	each := make([][]time.Duration, *buyers)
	var all sync.WaitGroup
	for buyer := range each {
		all.Go(func() {
			time.Sleep(rand.N(*hold + 1))
			for began := time.Now(); began.Sub(start) < *length; began = time.Now() {
				must(checkout(ctx, db, run, *hold))
				each[buyer] = append(each[buyer], time.Since(began)-*hold)
			}
		})
	}
	all.Wait()
	elapsed, latencies, sold := time.Since(start)-*hold, slices.Concat(each...), 0

	must(db.Snapshot(ctx, leasehold.Now(), func(now *leasehold.Snapshot) error {
		for account, err := range now.ScanIter(ctx, leasehold.Prefix(fmt.Sprintf("account/%x/", run))) {
			must(err)
			orders, _ := strconv.Atoi(string(account.Value))
			sold += orders
		}
		return nil
	}))
	if sold != len(latencies) || sold == 0 {
		log.Fatalf("%d checkouts made %d orders", len(latencies), sold)
	}
	slices.Sort(latencies)
	fmt.Printf("%d checkouts, %.0f a second, p99 %.1f ms\n", sold, float64(sold)/elapsed.Seconds(), 1000*latencies[sold*99/100].Seconds())
}

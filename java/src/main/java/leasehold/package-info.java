/**
 * The client of a transactional key-value store whose row locks are leases. Begin with {@link leasehold.Client}.
 *
 * <p>Calls block, hold no monitor while they do, and end when their thread is interrupted. Leases are renewed on the
 * client's own threads. A value is {@code null} only for an absent row.
 */
package leasehold;

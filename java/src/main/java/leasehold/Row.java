package leasehold;

import java.util.List;

/** Its value is {@code null} only if there is no such row, which a scan never gives. */
public record Row(Bytes key, Bytes value) {
    static List<Row> listOf(List<leasehold.v1.Row> rows) {
        return rows.stream()
                .map(row -> new Row(new Bytes(row.getKey()), row.hasValue() ? new Bytes(row.getValue()) : null))
                .toList();
    }
}

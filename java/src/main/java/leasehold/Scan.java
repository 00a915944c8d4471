package leasehold;

import java.util.Collections;
import java.util.Iterator;
import java.util.NoSuchElementException;
import leasehold.v1.Request;
import leasehold.v1.Rows;
import leasehold.v1.ScanMark;
import leasehold.v1.Write;

/** Rows that are fetched a page at a time. Close one that you leave early, or later writes to its rows can conflict. */
public final class Scan implements Iterator<Row>, AutoCloseable {
    private final Session session;
    private final int id;
    private Iterator<Row> page = Collections.emptyIterator();
    private boolean isOpen = true;

    Scan(Session session, int id, Range keys) {
        this.session = session;
        this.id = id;
        session.write(Write.newBuilder()
                .setScan(ScanMark.newBuilder().setId(id).setOpen(keys.scan))
                .build());
    }

    @Override
    public boolean hasNext() {
        while (isOpen && !page.hasNext()) {
            Rows rows = session.call(Request.newBuilder().setNextPage(id)).getRows();
            isOpen = rows.getHasNextPage();
            page = Row.listOf(rows.getRowsList()).iterator();
        }
        return page.hasNext();
    }

    @Override
    public Row next() {
        if (!hasNext()) throw new NoSuchElementException();
        return page.next();
    }

    @Override
    public void close() {
        if (isOpen)
            session.write(
                    Write.newBuilder().setScan(ScanMark.newBuilder().setId(id)).build());
        isOpen = false;
        page = Collections.emptyIterator();
    }
}

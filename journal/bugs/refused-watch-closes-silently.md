# A watch that was refused for its certificate looked as if it had been shut down

**Found by** an independent tester (a model).

**How it showed.** An application's certificate was revoked, and replaced 7 s later. Its transactions recovered. Its watch failed once as `unavailable`, and when it was asked again, TypeScript's loop ended, Java gave `null`, and Go said that it was closed.

**Cause.** In those three clients every error that is not transient closed the watch, and a refused certificate is such an `unavailable`. A watch did not remember why it had closed.

**Fix.** A watch stays open after any `unavailable`, as the manual says and Python's does. One that another error has closed gives that error again.

**Cost.** None.

**Why the checks missed it.** The conformance suite asked again only after a transient error.

**Tests.** `a_watch_goes_on_once_its_revoked_certificate_is_replaced` and `a_consumer_whose_acknowledgements_are_refused_is_told`, for every client.

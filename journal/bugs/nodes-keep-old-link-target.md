# Nodes wrote a backup where a link used to point

**Found by** an independent tester, a model, on 0.4.0. A nightly job moved a link, and the second night's parts landed in the first night's folder. That backup failed.

**Cause.** A node kept its last bucket by URL, for the sake of S3's connections, and a folder's path is resolved when it is opened.

**Fix.** A `file://` bucket is opened for each job, which costs a lookup of its path.

**Why the tests missed it.** None used a URL twice for different folders.

**Test.** `nodes_follow_a_link_to_where_it_points_now`.

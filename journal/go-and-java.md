# Go and Java clients

Both are built on the [small profile](small-profile.md).

# `import` stored other bytes than a compact JSON file had

**Found by** an independent tester, a model, on 0.5.0.

**How it shows.** A file from Node, Go or `jq -c` has the key `user/CORP\tom`. `import` stores it with a tab, prints a notice, and exits with 0. The notice's remedy leaves the mangled key in the store.

**Cause.** [The earlier fix](import-changes-json-values.md) guessed that a line which looks like a scan's is one.

**Fix.** `scan --json` and a restore's `--dry-run --json` add `"backslashes":"escapes"` to each row that has an escape. `import` refuses any other backslash unless a flag says what it means, and refuses a flag that contradicts a line. The guesses and the notice are gone. The mark survives `jq`, and a row without an escape is printed as before.

**Cost.** 24 bytes for each such line. A scan of 0.5.0 or earlier that has escapes needs `--backslashes escapes`, and 0.5.0's `import` refuses a marked line.

**Test.** `cli_import.rs`.

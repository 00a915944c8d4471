# `import` stored other bytes than a JSON string had

**Found by** an independent tester, a model, on 0.4.1. An order that was itself JSON, with a quoted word, lost its backslashes and no longer parsed.

**Cause.** `scan --json` spells bytes, so `import` undoes the command line's escapes after JSON's. It did so for any file, and for escapes such as `\"` that no scan prints.

**Fix.** `--backslashes literal` or `escapes` says what the file means. Without it a string that has a backslash is refused, unless it is exactly the spelling that a scan gives its bytes, its line begins as a scan's does, and undoing the escapes would not break a JSON document.

At first any string with an escape `\xNN` passed for a scan's. A tester then lost the regular expression `[\x00-\x1f]` from a Python program's file.

**What cannot be told.** In a compact file, `C:\temp` is byte for byte what a scan prints for `C:`, a tab and `emp`. It is read as a scan's, and the command says so once, with the line and the flag. The same goes for `\x00ff`.

| Option | Why not |
|---|---|
| Refuse only `\"` and `\'` | `{"note":"two\nlines"}` would still be changed, and is as common |
| Mark a scan's lines with a field, and refuse every other backslash | It leaves no doubt, but exports of earlier releases would stop loading, and those releases refuse an unknown field |
| Have a scan write its backslashes as `\u005c` | The same for old exports, `jq` drops the mark, and binary rows grow from 5 bytes a byte to 9 |

**Cost.** A scan of a stored text that is JSON but for a raw newline within its quotes needs `--backslashes escapes`. So does a scan that a tool has reformatted, if it has any escape.

**Tests.** `cli_import.rs`, and those of `bulk/backslashes.rs`.

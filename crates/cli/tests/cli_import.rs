//! `import` of files that other programs have written.

mod cli_support;

use cli_support::{Site, run};
use serde_json::json;

#[test]
fn a_backslash_from_a_json_library_is_kept_or_refused_and_one_from_a_scan_is_an_escape() {
    let site = Site::start(1, 1);
    let import = |flags: &[&str], lines: &str| {
        run(site.command(&[&["import", "--overwrite"], flags].concat()), lines.as_bytes())
    };
    let stored = || site.run(&["get", "order", "--raw"]).bytes;
    let documents =
        [r#"{"show":"The \"Ring\""}"#, r#"{"note":"two\nlines"}"#, r#"{"pdf":"C:\\new"}"#, r#"["caf\u00e9"]"#];
    for order in documents.into_iter().chain([r"C:\temp", r"C:\dir", r"it\'s", r"[\x00-\x1f]", "a\\\\b\nc"]) {
        let line = json!({ "key": "order", "value": order }).to_string();
        for line in [&line, &line.replace("\":\"", "\": \""), &json!({ "key": order, "value": "" }).to_string()] {
            let refused = import(&[], line);
            assert!(refused.code == 1 && refused.err.contains("--backslashes literal"), "{refused:?}");
        }
        assert_eq!(site.ok(&["scan"]), "");
        assert_eq!(import(&["--backslashes", "literal"], &line).code, 0);
        assert_eq!(stored(), order.as_bytes());

        let scanned = site.run(&["scan", "--json"]);
        assert!(import(&["--backslashes", "literal"], &scanned.out).err.contains("contradicts"));
        // A tool may have put its fields in another order.
        for line in [&scanned.out, &scanned.lines()[0].to_string()] {
            let loaded = import(&[], line);
            assert_eq!((loaded.code, &*loaded.err, stored()), (0, "", order.into()));
            site.ok(&["delete", "order"]);
        }
    }
    let edited = import(&["--backslashes", "escapes"], r#"{"value": "\\x41\\n", "key": "order"}"#);
    assert_eq!((edited.code, &*edited.err, stored()), (0, "", b"A\n".into()));

    let quoted = json!({ "key": "order", "value": "\"\"two\" words\"" }).to_string() + "\n";
    assert_eq!((import(&[], &quoted).code, site.ok(&["scan", "--json"])), (0, quoted));
}

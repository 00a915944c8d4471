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
    for show in ["The \"Ring\"", "Two\nacts"] {
        let order = json!({ "show": show }).to_string();
        let line = json!({ "key": "order", "value": order }).to_string();
        let refused = import(&[], &line);
        assert!(refused.code == 1 && refused.err.contains("--backslashes literal"), "{refused:?}");
        assert_eq!(import(&["--backslashes", "literal"], &line).code, 0);
        assert_eq!(stored(), order.as_bytes());

        let scanned = site.ok(&["scan", "--json"]);
        site.ok(&["delete", "order"]);
        let loaded = import(&[], &format!("\n{scanned}"));
        assert!(loaded.code == 0 && loaded.err.contains("first in line 2"), "{loaded:?}");
        assert_eq!(stored(), order.as_bytes());
    }
    let edited = import(&["--backslashes", "escapes"], r#"{"value": "\\x41\\n", "key": "order"}"#);
    assert_eq!((edited.code, &*edited.err, stored()), (0, "", b"A\n".into()));
}

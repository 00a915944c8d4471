//! Machines reboot while a peer is dead.

mod cli_support;

use cli_support::{Site, eventually};
use leasehold_check::chaos::machines::take_markers;

fn put(site: &Site, key: &str) {
    eventually(|| site.run(&["put", key, "sold"]), |ran| ran.code == 0);
}

fn boot(site: &mut Site, node: usize) {
    take_markers(&site.cluster.node(node).dir).unwrap();
    site.cluster.restart(node).unwrap();
}

#[test]
fn an_orderly_reboot_needs_no_operator_and_a_power_cut_does() {
    let mut site = Site::start(3, 4);
    site.cluster.kill(2);
    for (round, node) in [0, 1, 0].into_iter().enumerate() {
        (0..4).for_each(|seat| put(&site, &format!("seat/{round}/{seat}")));
        // A replica that is still catching up gives no receipt.
        eventually(|| site.run(&["status"]), |ran| ran.code == 0 && !ran.out.contains("recovering"));
        site.cluster.shut_down(node).unwrap();
        boot(&mut site, node);
    }
    assert_eq!(eventually(|| site.run(&["scan"]), |ran| ran.code == 0).out.lines().count(), 12);

    site.cluster.kill(0);
    boot(&mut site, 0);
    std::thread::sleep(std::time::Duration::from_secs(1));
    let status = site.run(&["status"]);
    assert!(status.code == 1 && status.out.contains("waits to hear from"), "{status:?}");
}

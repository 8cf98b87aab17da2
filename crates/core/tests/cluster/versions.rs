//! When the cluster's version rises.

use freshet_core::NodeEpoch;
use freshet_core::cluster::*;

use crate::fleet::member;

fn join(oldest: u16, newest: u16) -> Command {
    let versions =
        SupportedVersions { oldest: ClusterVersion(oldest), newest: ClusterVersion(newest) };
    Command::Join(Member { versions, ..member(1) })
}

fn raise(version: u16) -> Command {
    Command::RaiseVersion(ClusterVersion(version))
}

fn seal(node: u64) -> Command {
    Command::Seal(NodeEpoch(node))
}

fn version_after(commands: impl IntoIterator<Item = Command>) -> u16 {
    let mut map = ClusterMap::default();
    commands.into_iter().for_each(|command| map.apply(command));
    map.version().0
}

#[test]
fn a_new_cluster_has_the_newest_version_of_its_first_node() {
    assert_eq!(version_after([join(1, 2)]), 2);
}

#[test]
fn replacing_every_node_leaves_the_version_so_that_a_rollback_works() {
    assert_eq!(version_after([join(1, 1), join(1, 2), seal(1), seal(2), join(1, 2)]), 1);
}

#[test]
fn the_version_rises_only_once_every_live_member_supports_it() {
    assert_eq!(version_after([join(1, 1), join(1, 2), raise(2)]), 1);
    assert_eq!(version_after([join(1, 1), join(1, 2), raise(2), seal(1)]), 1);
    assert_eq!(version_after([join(1, 1), join(1, 2), seal(1), raise(3)]), 1);
    assert_eq!(version_after([join(1, 1), seal(1), raise(2)]), 1);
    assert_eq!(version_after([join(1, 1), join(1, 2), seal(1), raise(2)]), 2);
}

#[test]
fn a_node_for_which_the_version_is_too_old_raises_it_unless_an_older_node_is_live() {
    assert_eq!(version_after([join(0, 0), join(1, 1)]), 0);
    assert_eq!(version_after([join(0, 0), seal(1), join(1, 1)]), 1);
}

#[test]
fn the_version_never_falls() {
    assert_eq!(version_after([join(1, 2), raise(1), seal(1), join(1, 1), raise(1)]), 2);
}

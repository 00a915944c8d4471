//! The files in which a machine remembers its node's cluster.
//!
//! Invariant: they name only a cluster that the node has been in, or that an operator has admitted it to.
//!
//! One is outside the data folder, and so outlasts its emptying or a new disk. The other is inside, for a node that has lost
//! its log and cannot write anywhere else.

use anyhow::{Context, Result, ensure};
use leasehold_proto::ClusterName;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::{self, Path, PathBuf};
use std::sync::Mutex;

const INSIDE: &str = "cluster";

#[derive(Default)]
pub struct ClusterFiles {
    /// In the order in which they are believed.
    paths: Vec<PathBuf>,
    /// What they were last given, so that a new map costs no call to the disk.
    kept: Mutex<Option<ClusterName>>,
}

impl ClusterFiles {
    /// By default the outer one is beside the folder as that is spelled. So for a link it is not on the disk that the link leads to.
    pub fn new(dir: &Path, outside: Option<&Path>) -> Result<ClusterFiles> {
        let dir = path::absolute(dir).with_context(|| format!("cannot use {dir:?} as a data folder"))?;
        let outside = match outside {
            Some(given) => path::absolute(given)?,
            None => beside(&dir).with_context(|| format!("cannot use {} as a data folder", dir.display()))?,
        };
        ensure!(!outside.starts_with(&dir), "{} must be outside --dir: give --cluster-file", outside.display());
        Ok(ClusterFiles { paths: vec![dir.join(INSIDE), outside], kept: Mutex::default() })
    }

    pub fn read(&self) -> Option<ClusterName> {
        self.paths.iter().find_map(|path| match read(path) {
            Ok(cluster) => Some(cluster),
            Err(error) if error.kind() == ErrorKind::NotFound => None,
            Err(error) => {
                tracing::warn!(?path, %error, "cannot read which cluster this node was in");
                None
            }
        })
    }

    /// The node serves without them, so a failure is only logged.
    pub fn keep(&self, cluster: ClusterName) {
        if self.kept.lock().expect("nothing panics under this lock").replace(cluster) == Some(cluster) {
            return;
        }
        for path in self.paths.iter().filter(|path| read(path).ok() != Some(cluster)) {
            if let Err(error) = write(path, cluster) {
                tracing::warn!(
                    ?path,
                    %error,
                    "cannot record this node's cluster, so it may not rejoin by itself if its folder is emptied: \
                     give --cluster {cluster}, or a --cluster-file that it can write"
                );
            }
        }
    }
}

fn beside(dir: &Path) -> io::Result<PathBuf> {
    // One that ends in `..` has no name of its own.
    let dir = if dir.file_name().is_some() { PathBuf::from_iter(dir) } else { dir.canonicalize()? };
    Ok(with_suffix(&dir, ".cluster"))
}

fn with_suffix(path: &Path, suffix: &str) -> PathBuf {
    let mut path = path.as_os_str().to_owned();
    path.push(suffix);
    path.into()
}

fn read(path: &Path) -> io::Result<ClusterName> {
    fs::read_to_string(path)?.parse().map_err(io::Error::other)
}

fn write(path: &Path, cluster: ClusterName) -> io::Result<()> {
    let draft = with_suffix(path, ".new");
    let mut file = File::create(&draft)?;
    writeln!(file, "{cluster}")?;
    file.sync_all()?;
    fs::rename(draft, path)?;
    path.parent().map_or(Ok(()), |folder| File::open(folder)?.sync_all())
}

#[cfg(test)]
mod tests {
    use super::*;

    const NAME: ClusterName = ClusterName { id: u64::MAX, recovery: 0 };

    #[test]
    fn every_spelling_of_a_folder_has_the_same_file_beside_it() {
        let root = tempfile::tempdir().unwrap();
        let root = root.path().canonicalize().unwrap();
        fs::create_dir_all(root.join("db.1/stores")).unwrap();
        for spelling in ["db.1", "db.1/", "db.1//", "db.1/.", "./db.1", "db.1/stores/.."] {
            assert_eq!(ClusterFiles::new(&root.join(spelling), None).unwrap().paths[1], root.join("db.1.cluster"));
        }
        assert!(ClusterFiles::new(&root, Some(&root.join("inside"))).is_err());
    }

    #[test]
    fn a_links_file_outlasts_the_disk_that_it_leads_to() {
        let [root, disk] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        fs::create_dir(disk.path().join("data")).unwrap();
        std::os::unix::fs::symlink(disk.path().join("data"), root.path().join("link")).unwrap();
        let files = ClusterFiles::new(&root.path().join("link/"), None).unwrap();
        files.keep(NAME);
        drop(disk);
        assert_eq!(files.read(), Some(NAME));
    }

    #[test]
    fn either_file_will_do_and_one_that_is_cut_short_names_no_cluster() {
        let root = tempfile::tempdir().unwrap();
        let files = ClusterFiles::new(root.path(), Some(Path::new("/dev/null/unwritable"))).unwrap();
        files.keep(NAME);
        assert_eq!(files.read(), Some(NAME));
        fs::write(root.path().join(INSIDE), "ffffffff").unwrap();
        assert_eq!(files.read(), None);
    }
}

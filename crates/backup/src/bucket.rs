//! Object storage: S3, or a folder that every node has mounted.
//!
//! Invariant: no error from here holds a credential, and a node uses only what its caller has sent.
//!
//! The command finds its settings and credentials as AWS's tools do. A node never looks at its own environment for them.

use crate::blocking;
use crate::draft::Draft;
use crate::failure::{Refused, Unreachable, has_http_error, is_outage, lacks_permission};
use crate::link::Link;
use crate::mount::Mount;
use crate::probe::is_probe;
use anyhow::{Context, Error, Result, anyhow, bail, ensure};
use bytes::Bytes;
use futures_util::{StreamExt, TryFutureExt, TryStreamExt, stream};
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey, AwsCredential, AwsCredentialProvider};
use object_store::client::HttpErrorKind;
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{
    BackoffConfig, GetOptions, ObjectStore, PutMode, PutPayload, RetryConfig, StaticCredentialProvider,
};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant, SystemTime};

/// All that it takes to open a bucket.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Access {
    pub(crate) url: String,
    /// By name, since the node may have another version of the library, which numbers them differently.
    settings: Vec<(String, String)>,
    /// The key's id, its secret, and a session's token.
    credential: Option<(String, String, Option<String>)>,
}

pub struct Bucket {
    objects: Arc<dyn ObjectStore>,
    access: Access,
    credentials: Option<AwsCredentialProvider>,
    /// Until then a refusal of the command is a mistake in the settings, and is not worth repeating.
    has_served: AtomicBool,
    is_in_node: bool,
    link: Link,
    /// Of a folder, in a node.
    mount: Option<Arc<Mount>>,
}

impl Bucket {
    pub fn from_env(url: &str) -> Result<Bucket> {
        let setting = |(name, value): (std::ffi::OsString, std::ffi::OsString)| {
            let name = name.to_str().filter(|name| name.starts_with("AWS_"))?.to_ascii_lowercase();
            name.parse::<AmazonS3ConfigKey>().ok()?;
            Some((name, value.into_string().ok().filter(|value| !value.is_empty())?))
        };
        let settings = std::env::vars_os().filter_map(setting).collect();
        Bucket::open(Access { url: url.into(), settings, credential: None })
    }

    /// The last one in S3 is kept, and with it its connections. A folder's path may lead elsewhere each time.
    pub async fn granted(access: Access) -> Result<Arc<Bucket>> {
        static LAST: Mutex<Option<Arc<Bucket>>> = Mutex::new(None);
        let open = |access, mount| Ok(Arc::new(Bucket { is_in_node: true, mount, ..Bucket::open(access)? }));
        if let Some(mount) = access.url.strip_prefix("file://").map(Mount::at) {
            return mount.clone().ask(blocking(move || open(access, Some(mount)))).await?;
        }
        ensure!(access.credential.is_some(), "no credentials were sent");
        let mut last = LAST.lock().expect("nothing panics under this lock");
        match &*last {
            Some(bucket) if bucket.access == access => Ok(bucket.clone()),
            _ => Ok(last.insert(open(access, None)?).clone()),
        }
    }

    fn open(access: Access) -> Result<Bucket> {
        let (has_served, is_in_node, link, mount) = Default::default();
        if let Some(folder) = access.url.strip_prefix("file://") {
            match std::fs::metadata(folder) {
                Err(error) if may_pass(&error) => bail!(Unreachable(format!("{folder}: {error}"))),
                found => ensure!(found.is_ok_and(|it| it.is_dir()), "there is no folder {folder}"),
            }
            let objects = LocalFileSystem::new_with_prefix(folder).map_err(|error| Unreachable(error.to_string()))?;
            let objects = objects.with_fsync(true).with_automatic_cleanup(true);
            return Ok(Bucket {
                objects: Arc::new(objects),
                access,
                credentials: None,
                has_served,
                is_in_node,
                link,
                mount,
            });
        }
        let place = access.url.strip_prefix("s3://").context("it is no s3:// address")?;
        let (name, prefix) = place.split_once('/').unwrap_or((place, ""));
        // Callers try again for longer, and say what they wait for.
        let backoff = BackoffConfig { max_backoff: Duration::from_secs(2), ..BackoffConfig::default() };
        let retry = RetryConfig { backoff, max_retries: 10, retry_timeout: Duration::from_secs(60) };
        // Only an endpoint that says http:// is reached without TLS.
        let mut builder = AmazonS3Builder::new().with_allow_http(true).with_retry(retry);
        for (name, value) in &access.settings {
            let key = name.parse()?;
            check_setting(&key, value)?;
            builder = builder.with_config(key, value);
        }
        if let Some((key_id, secret_key, token)) = access.credential.clone() {
            let fixed = StaticCredentialProvider::new(AwsCredential { key_id, secret_key, token });
            builder = builder.with_credentials(Arc::new(fixed));
        }
        let s3 = builder.with_bucket_name(name).build().context("check the AWS_* settings")?;
        let credentials = Some(s3.credentials().clone());
        Ok(Bucket {
            objects: Arc::new(PrefixStore::new(s3, Path::parse(prefix)?)),
            access,
            credentials,
            has_served,
            is_in_node,
            link,
            mount,
        })
    }

    pub fn is_s3(&self) -> bool {
        self.credentials.is_some()
    }

    /// With the credentials of the moment, since a role's expire.
    pub async fn access(&self) -> Result<Access> {
        let Some(credentials) = &self.credentials else { return Ok(self.access.clone()) };
        let none = "found no credentials: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or run it under a role";
        let now = credentials.get_credential().await.map_err(|error| {
            self.unless_mistaken(match is_outage(&error.into()) {
                true => Unreachable(none.into()).into(),
                false => Refused(none.into()).into(),
            })
        })?;
        let credential = Some((now.key_id.clone(), now.secret_key.clone(), now.token.clone()));
        Ok(Access { credential, ..self.access.clone() })
    }

    /// `None` if it is missing.
    pub async fn get(&self, name: &str, range: Option<Range<u64>>) -> Result<Option<Bytes>> {
        let (path, start) = (Path::from(name), range.as_ref().map(|range| range.start));
        let length = range.as_ref().map_or(0, |range| range.end - range.start);
        let get = |options| {
            let (objects, path) = (self.objects.clone(), path.clone());
            async move { objects.get_opts(&path, options).await }
        };
        let read = get(GetOptions::new().with_range(range)).and_then(|found| found.bytes());
        let error = match self.link.carry(length, self.watched(read)).await {
            Ok(bytes) => return self.explained(Ok(Some(bytes))).await,
            Err(error @ object_store::Error::NotFound { .. }) if !error.to_string().contains("NoSuchBucket") => {
                return Ok(None);
            }
            Err(error) => error,
        };
        // A range past an object's end is refused like any other request.
        if let Some(start) = start
            && let Ok(found) = self.watched(get(GetOptions::new().with_head(true))).await
            && found.meta.size <= start
        {
            return Ok(Some(Bytes::new()));
        }
        // Another node may be able to read it. For the command it is damage, which spares the backup's earlier moments.
        ensure!(self.mount.is_none() || !is_failure_of_a_folder(&error), Unreachable(error.to_string()));
        Err(self.explain(error).await)
    }

    /// When it was written, by the storage's clock.
    pub async fn modified(&self, name: &str) -> Result<SystemTime> {
        let (objects, path) = (self.objects.clone(), Path::from(name));
        let head = self.watched(async move { objects.get_opts(&path, GetOptions::new().with_head(true)).await });
        Ok(self.explained(head.await).await?.meta.last_modified.into())
    }

    pub async fn put(&self, name: &str, pieces: Vec<Bytes>) -> Result<()> {
        let (path, payload) = (Path::from(name), PutPayload::from_iter(pieces));
        let length = payload.content_length() as u64;
        let objects = self.objects.clone();
        let put = self.watched(async move { objects.put_opts(&path, payload, Default::default()).await });
        self.written(self.link.carry(length, put).await).await
    }

    /// Says whether the object is now this one. It may be from an attempt whose answer was lost.
    pub async fn create(&self, name: &str, bytes: Bytes) -> Result<bool> {
        match self.objects.put_opts(&name.into(), bytes.clone().into(), PutMode::Create.into()).await {
            Err(object_store::Error::AlreadyExists { .. }) => {
                let busy = || Refused(format!("{name}: another request is writing it, or the service refuses it"));
                Ok(self.get(name, None).await?.ok_or_else(busy)? == bytes)
            }
            put => self.written(put).await.map(|()| true),
        }
    }

    /// Replaces an object if `is_due` says so of it, and it has not changed since. `object_store` cannot do that in a folder.
    pub async fn swap(&self, name: &str, is_due: impl FnOnce(&[u8]) -> Result<bool>, bytes: Bytes) -> Result<()> {
        let folder = self.access.url.strip_prefix("file://").map(PathBuf::from);
        let (file, contents) = (name.to_owned(), bytes.clone());
        let draft = blocking(move || Ok(folder.map(|it| Draft::begin(&it, &file, &contents)).transpose()?)).await?;
        let found = self.explained(self.objects.get_opts(&name.into(), GetOptions::new()).await).await?;
        let e_tag = found.meta.e_tag.clone();
        if !is_due(&self.explained(found.bytes().await).await?)? {
            return Ok(());
        }
        let is_swapped = match draft {
            Some(draft) => blocking(move || Ok(draft.commit()?)).await?,
            None => self.put_if_match(name, e_tag, bytes).await?,
        };
        ensure!(is_swapped, Refused(format!("{name} has just changed, or the service gets If-Match wrong")));
        Ok(())
    }

    /// Says whether the object had that tag.
    pub(crate) async fn put_if_match(&self, name: &str, e_tag: Option<String>, bytes: Bytes) -> Result<bool> {
        let mode = PutMode::Update(object_store::UpdateVersion { e_tag, version: None });
        match self.objects.put_opts(&name.into(), bytes.into(), mode.into()).await {
            Err(object_store::Error::Precondition { .. } | object_store::Error::AlreadyExists { .. }) => Ok(false),
            put => self.explained(put).await.map(|_| true),
        }
    }

    /// The names and sizes under `folder`, or only those `after` a name in it.
    pub async fn list(&self, folder: &str, after: Option<&str>) -> Result<BTreeMap<String, u64>> {
        let found = || match after {
            Some(after) => self.objects.list_with_offset(Some(&folder.into()), &after.into()),
            None => self.objects.list(Some(&folder.into())),
        };
        self.listing(|| found().map_ok(|it| (it.location.into(), it.size)).try_collect()).await
    }

    /// The names at its top, and whether each is a folder. Such a folder may be [empty](Bucket::has_data_in).
    pub async fn top(&self) -> Result<Vec<(String, bool)>> {
        let top = self.listing(|| self.objects.list_with_delimiter(None)).await?;
        let folders = top.common_prefixes.into_iter().map(|it| (it.into(), true));
        // The one with no name stands for the path's own folder, as a console makes it.
        let files = top.objects.into_iter().map(|it| String::from(it.location));
        let files = files.filter(|name| !name.is_empty() && !is_probe(name));
        Ok(files.map(|name| (name, false)).chain(folders).collect())
    }

    /// Some services go on listing a folder whose objects are deleted, and others keep an empty object for it.
    pub async fn has_data_in(&self, folder: &str) -> Result<bool> {
        self.listing(|| self.objects.list(Some(&folder.into())).try_any(|it| std::future::ready(it.size > 0))).await
    }

    pub async fn delete(&self, names: Vec<String>) -> Result<()> {
        let mut deleted = self.objects.delete_stream(stream::iter(names).map(|name| Ok(name.into())).boxed());
        while let Some(outcome) = deleted.next().await {
            if !matches!(outcome, Err(object_store::Error::NotFound { .. })) {
                self.explained(outcome).await?;
            }
        }
        Ok(())
    }

    /// `object_store` does not repeat one whose answer breaks off.
    async fn listing<T, F: Future<Output = object_store::Result<T>>>(&self, list: impl Fn() -> F) -> Result<T> {
        let (began, mut attempts) = (Instant::now(), 1);
        loop {
            match list().await {
                Err(_) if attempts < 5 && began.elapsed() < Duration::from_secs(5) => attempts += 1,
                outcome => return self.explained(outcome).await,
            }
        }
    }

    async fn watched<T: Send + 'static>(
        &self,
        request: impl Future<Output = object_store::Result<T>> + Send + 'static,
    ) -> object_store::Result<T> {
        let Some(mount) = &self.mount else { return request.await };
        let hung = |why: Error| io::Error::new(ErrorKind::TimedOut, why.to_string()).into();
        mount.ask(request).await.map_err(|why| object_store::Error::Generic { store: "folder", source: hung(why) })?
    }

    async fn written<T>(&self, outcome: object_store::Result<T>) -> Result<()> {
        match outcome {
            Err(error) if !self.is_s3() && is_failure_of_a_folder(&error) => {
                Err(self.unless_mistaken(Unreachable(error.to_string()).into()))
            }
            outcome => self.explained(outcome).await.map(drop),
        }
    }

    async fn explained<T>(&self, outcome: object_store::Result<T>) -> Result<T> {
        match outcome {
            Ok(value) => {
                self.has_served.store(true, Relaxed);
                Ok(value)
            }
            Err(error) => Err(self.explain(error).await),
        }
    }

    async fn explain(&self, error: object_store::Error) -> Error {
        let error = Error::from(error);
        if has_http_error(&error, HttpErrorKind::Timeout) {
            self.link.note_timeout();
        }
        let (text, cause) = (error.to_string(), error.root_cause().to_string());
        let text = if text.contains(&cause) { text } else { format!("{text}: {cause}") };
        // The endpoint has served the command, so it may be one that only the command's machine can reach.
        let is_shut_out =
            self.is_in_node && !self.has_served.load(Relaxed) && has_http_error(&error, HttpErrorKind::Connect);
        match self.access().await.map(|access| access.redact(&text)) {
            Ok(text) if self.is_s3() && is_outage(&error) && !is_shut_out => Unreachable(text).into(),
            Ok(text) if self.is_s3() || lacks_permission(&error) => self.unless_mistaken(Refused(text).into()),
            Ok(text) => anyhow!(text),
            Err(error) => error,
        }
    }

    fn unless_mistaken(&self, passing: Error) -> Error {
        if self.is_in_node || self.has_served.load(Relaxed) { passing } else { anyhow!("{passing}") }
    }
}

fn is_failure_of_a_folder(error: &object_store::Error) -> bool {
    anyhow::Chain::new(error).filter_map(|it| it.downcast_ref()).any(may_pass)
}

/// Unless it only says what is in the folder, or who may use it.
fn may_pass(error: &io::Error) -> bool {
    use ErrorKind::*;
    !matches!(error.kind(), NotFound | NotADirectory | IsADirectory | AlreadyExists | UnexpectedEof | PermissionDenied)
}

/// `object_store` panics at a value that cannot stand in a header or an address.
fn check_setting(key: &AmazonS3ConfigKey, value: &str) -> Result<()> {
    use AmazonS3ConfigKey::*;
    let name = key.as_ref().to_ascii_uppercase();
    if matches!(key, AccessKeyId | Token | Region | DefaultRegion | Endpoint | S3Endpoint) {
        ensure!(value.bytes().all(|byte| byte.is_ascii_graphic()), "{name} has a space or a strange character");
    }
    if matches!(key, Endpoint | S3Endpoint) {
        let is_plain = |url: reqwest::Url| matches!(url.scheme(), "http" | "https") && !url.authority().contains('@');
        ensure!(value.parse().is_ok_and(is_plain), "{name} must be like https://host:port, with no user or password");
    }
    Ok(())
}

impl Access {
    /// S3 quotes a request that it refuses, token and all. So only the code and the message of its answer are kept.
    fn redact(&self, text: &str) -> String {
        let element = |name| Some(text.split_once(&format!("<{name}>"))?.1.split_once('<')?.0);
        let kept = text.split('<').take(1).chain(element("Code")).chain(element("Message"));
        let text = Vec::from_iter(kept.map(|it| it.trim_end_matches([' ', ':', '\n']))).join(": ");
        let secrets = self.credential.iter().flat_map(|(id, secret, token)| token.iter().chain([secret, id]));
        secrets.fold(text, |text, secret| text.replace(secret, "***"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn in_a_node(folder: &std::path::Path) -> Result<Arc<Bucket>> {
        Bucket::granted(Access { url: format!("file://{}", folder.display()), settings: Vec::new(), credential: None })
            .await
    }

    /// A link to itself stands for a mount that fails.
    #[tokio::test]
    async fn an_error_of_one_nodes_mount_may_pass() {
        let folder = tempfile::tempdir().unwrap();
        std::os::unix::fs::symlink("parts", folder.path().join("parts")).unwrap();
        let bucket = in_a_node(folder.path()).await.unwrap();
        assert!(bucket.put("parts/1", Vec::new()).await.unwrap_err().is::<Unreachable>());
        assert!(bucket.get("parts/1", None).await.unwrap_err().is::<Unreachable>());
        assert!(in_a_node(&folder.path().join("parts")).await.is_err_and(|it| it.is::<Unreachable>()));
        assert!(in_a_node(&folder.path().join("mistyped")).await.is_err_and(|it| !it.is::<Unreachable>()));
    }

    /// A pipe cannot be opened until it has a writer.
    #[tokio::test(start_paused = true)]
    async fn a_node_gives_up_a_read_that_hangs() {
        let folder = tempfile::tempdir().unwrap();
        let pipe = folder.path().join("part");
        assert!(std::process::Command::new("mkfifo").arg(&pipe).status().unwrap().success());
        let bucket = in_a_node(folder.path()).await.unwrap();
        let read = tokio::spawn(async move { bucket.get("part", None).await });
        for _ in 0..200 {
            tokio::time::advance(Duration::from_secs(1)).await;
        }
        let has_ended = read.is_finished();
        let _writer = std::fs::File::options().read(true).write(true).open(&pipe).unwrap();
        std::fs::remove_file(pipe).unwrap();
        assert!(has_ended, "it waits for ever");
        assert!(read.await.unwrap().unwrap_err().is::<Unreachable>());
    }

    #[test]
    fn a_refusal_keeps_its_reason_and_no_credential() {
        let credential = Some(("AKIAMADEUP".into(), "made-up-secret".into(), Some("made-up-token".into())));
        let access = Access { url: "s3://bucket".into(), settings: Vec::new(), credential };
        let answer = "403 Forbidden: <?xml?><Error><Code>SignatureDoesNotMatch</Code><Message>No key AKIAMADEUP</Message>\
                      <CanonicalRequest>made-up-token</CanonicalRequest><Bytes>6d 61 64 65</Bytes></Error>";
        assert_eq!(access.redact(answer), "403 Forbidden: SignatureDoesNotMatch: No key ***");
        assert_eq!(access.redact("a proxy echoes made-up-token"), "a proxy echoes ***");
    }
}

//! Where an archive is, as users write it.

use std::fmt;
use std::path::PathBuf;
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use object_store::aws::AmazonS3Builder;
use object_store::local::LocalFileSystem;
use object_store::prefix::PrefixStore;
use object_store::{ClientOptions, ObjectStore, RetryConfig};
use serde_with::{DeserializeFromStr, SerializeDisplay};
use url::Url;

const DEFAULT_CREDENTIALS: &str = "AWS";
/// The value of `credentials` for a bucket that anyone can read.
const NO_CREDENTIALS: &str = "none";
/// For one whole request. A full segment passes at 100 kB/s.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(300);

/// An absolute directory, or `s3://BUCKET/PREFIX?endpoint=URL&region=NAME&credentials=NAME`. It holds no secret.
#[derive(Clone, Debug, SerializeDisplay, DeserializeFromStr)]
pub struct Location {
    text: String,
    backend: Backend,
}

#[derive(Clone, Debug)]
enum Backend {
    Directory(PathBuf),
    Bucket(Bucket),
    Store(Arc<dyn ObjectStore>),
}

#[derive(Clone, Debug, Default)]
struct Bucket {
    name: String,
    prefix: object_store::path::Path,
    endpoint: Option<String>,
    region: Option<String>,
    /// The prefix of the environment variables.
    credentials: Option<String>,
}

/// Why a location cannot be used.
#[derive(Debug, thiserror::Error)]
#[error("archive location {location:?}: {cause}")]
pub struct LocationError {
    location: String,
    cause: String,
}

impl Location {
    /// Wraps a store that the caller has built, such as one in memory for a simulation.
    pub fn from_store(name: &str, store: Arc<dyn ObjectStore>) -> Self {
        Self { text: name.into(), backend: Backend::Store(store) }
    }

    /// Like [`FromStr`], but resolves a relative path against the working directory.
    pub fn parse_argument(text: &str) -> Result<Self, LocationError> {
        match std::path::absolute(text.trim()) {
            Ok(path) if !text.contains("://") => path.to_string_lossy().parse(),
            _ => text.parse(),
        }
    }

    /// Returns the directory, unless this is a bucket.
    pub fn get_directory(&self) -> Option<&PathBuf> {
        match &self.backend {
            Backend::Directory(path) => Some(path),
            Backend::Bucket(_) | Backend::Store(_) => None,
        }
    }

    /// Builds the client. It sends no request.
    pub(crate) fn open_store(&self) -> Result<Arc<dyn ObjectStore>, LocationError> {
        let store = match &self.backend {
            // It is not created, because a missing mount would then fill the disk below it.
            Backend::Directory(path) if !path.is_dir() => Err("the directory does not exist".into()),
            Backend::Directory(path) => LocalFileSystem::new_with_prefix(path)
                .map(|store| Arc::new(store) as _)
                .map_err(|error| error.to_string()),
            Backend::Bucket(bucket) => bucket.open_store(|name| std::env::var(name).ok()),
            Backend::Store(store) => Ok(store.clone()),
        };
        store.map_err(|cause| LocationError { location: self.text.clone(), cause })
    }
}

impl Bucket {
    fn parse_url(text: &str) -> Result<Self, String> {
        let url = Url::parse(text).map_err(|error| error.to_string())?;
        if url.scheme() != "s3" {
            return Err(format!("expected an absolute path or s3://BUCKET/PREFIX, actual the scheme {}", url.scheme()));
        }
        if url.port().is_some() {
            return Err("expected a bucket after s3://; name a server with ?endpoint=https://HOST:PORT".into());
        }
        let mut bucket = Self {
            name: url.host_str().ok_or("the bucket's name is missing")?.into(),
            prefix: object_store::path::Path::from_url_path(url.path()).map_err(|error| error.to_string())?,
            ..Self::default()
        };
        for (name, value) in url.query_pairs() {
            let field = match &*name {
                "endpoint" => &mut bucket.endpoint,
                "region" => &mut bucket.region,
                "credentials" => &mut bucket.credentials,
                _ => return Err(format!("unknown parameter {name:?}, expected endpoint, region or credentials")),
            };
            *field = Some(value.into());
        }
        bucket.endpoint.as_deref().map(parse_endpoint).transpose()?;
        Ok(bucket)
    }

    /// The credentials are always explicit. Without any, `object_store` would ask a cloud's metadata service.
    fn open_store(&self, read_variable: impl Fn(&str) -> Option<String>) -> Result<Arc<dyn ObjectStore>, String> {
        let is_anonymous = self.credentials.as_deref() == Some(NO_CREDENTIALS);
        let prefix = self.credentials.as_deref().filter(|_| !is_anonymous).unwrap_or(DEFAULT_CREDENTIALS);
        let find_variable = |suffix: &str| {
            let value = read_variable(&format!("{prefix}_{suffix}")).map(|value| value.trim().to_owned());
            // The client panics on a value that a header cannot hold.
            match value.filter(|value| !value.is_empty()) {
                Some(value) if !is_header_text(&value) => Err(format!("{prefix}_{suffix} must be printable ASCII")),
                value => Ok(value),
            }
        };
        let require_variable = |suffix: &str| match is_anonymous {
            true => Ok(String::new()),
            false => find_variable(suffix)?.ok_or_else(|| {
                format!(
                    "the environment variable {prefix}_{suffix} is not set; a public bucket needs ?credentials=none"
                )
            }),
        };
        let mut builder = AmazonS3Builder::new()
            .with_bucket_name(&self.name)
            .with_access_key_id(require_variable("ACCESS_KEY_ID")?)
            .with_secret_access_key(require_variable("SECRET_ACCESS_KEY")?)
            .with_skip_signature(is_anonymous)
            .with_client_options(ClientOptions::new().with_timeout(REQUEST_TIMEOUT))
            // Every caller retries, and reports the failure meanwhile.
            .with_retry(RetryConfig { max_retries: 2, ..RetryConfig::default() });
        if let Some(token) = find_variable("SESSION_TOKEN")? {
            builder = builder.with_token(token);
        }
        if let Some(region) = self.region.clone().or(find_variable("REGION")?) {
            if !region.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte)) {
                return Err(format!("region {region:?} may contain only letters, digits, '-' and '_'"));
            }
            builder = builder.with_region(region);
        }
        if let Some(endpoint) = self.endpoint.clone().or(find_variable("ENDPOINT_URL")?) {
            let endpoint = parse_endpoint(&endpoint)?;
            builder = builder.with_allow_http(endpoint.scheme() == "http").with_endpoint(endpoint);
        }
        Ok(Arc::new(PrefixStore::new(builder.build().map_err(|error| error.to_string())?, self.prefix.clone())))
    }
}

fn is_header_text(value: &str) -> bool {
    value.bytes().all(|byte| byte.is_ascii_graphic() || byte == b' ')
}

fn parse_endpoint(text: &str) -> Result<Url, String> {
    let url = Url::parse(text).ok().filter(|url| matches!(url.scheme(), "http" | "https"));
    url.ok_or_else(|| format!("expected an endpoint that starts with https:// or http://, actual {text:?}"))
}

impl FromStr for Location {
    type Err = LocationError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let text = text.trim();
        let backend = if text.starts_with('/') {
            Ok(Backend::Directory(text.into()))
        } else if !text.contains("://") {
            Err("expected an absolute path or s3://BUCKET/PREFIX".into())
        } else if text.contains('@') {
            let cause = "credentials belong in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY".into();
            return Err(LocationError { location: "with '@'".into(), cause });
        } else {
            Bucket::parse_url(text).map(Backend::Bucket)
        };
        let backend = backend.map_err(|cause| LocationError { location: text.into(), cause })?;
        Ok(Self { text: text.into(), backend })
    }
}

impl fmt::Display for Location {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.text)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_location_as_users_type_it_is_parsed_or_names_its_fault() {
        let bucket = Bucket::parse_url("S3://history/main net/?region=eu-1&endpoint=http://127.0.0.1:9000/").unwrap();
        assert_eq!((&*bucket.name, bucket.prefix.as_ref()), ("history", "main net"));
        assert_eq!(bucket.endpoint.unwrap(), "http://127.0.0.1:9000/");
        assert_eq!(" /mnt/archive\n".parse::<Location>().unwrap().get_directory().unwrap(), "/mnt/archive");
        assert!(Location::parse_argument("archive").unwrap().get_directory().unwrap().is_absolute());
        for (text, expected) in [
            ("archive", "absolute path"),
            ("", "absolute path"),
            ("https://127.0.0.1/history", "scheme https"),
            ("s3://", "name is missing"),
            ("s3://127.0.0.1:9000/history", "?endpoint="),
            ("s3://history?endpoint=127.0.0.1:9000", "starts with https://"),
            ("s3://history?endpont=http://127.0.0.1", "unknown parameter \"endpont\""),
            ("s3://key:secret@history", "credentials belong in"),
        ] {
            let actual = text.parse::<Location>().unwrap_err().to_string();
            assert!(actual.contains(expected) && !actual.contains("secret@"), "{text}: {actual}");
        }
    }

    #[test]
    fn a_bucket_without_its_credentials_is_an_error_that_names_the_variable() {
        let open_store = |query: &str, variables: &[(&str, &str)]| {
            let bucket = Bucket::parse_url(&format!("s3://history?endpoint=http://127.0.0.1:1{query}")).unwrap();
            bucket.open_store(|name| Some(variables.iter().find(|variable| variable.0 == name)?.1.into())).map(drop)
        };
        let (key, secret) = (("AWS_ACCESS_KEY_ID", "key"), ("AWS_SECRET_ACCESS_KEY", "secret\r\n"));
        assert_eq!(open_store("", &[key, secret]), Ok(()));
        assert_eq!(open_store("&credentials=none", &[]), Ok(()));
        for (query, variables, expected) in [
            ("", &[][..], "AWS_ACCESS_KEY_ID is not set"),
            ("", &[key, ("AWS_SECRET_ACCESS_KEY", " ")], "AWS_SECRET_ACCESS_KEY is not set"),
            ("", &[("AWS_ACCESS_KEY_ID", "a\nb"), secret], "AWS_ACCESS_KEY_ID must be printable"),
            ("&credentials=OLD", &[key, secret], "OLD_ACCESS_KEY_ID is not set"),
        ] {
            let actual = open_store(query, variables).unwrap_err();
            assert!(actual.contains(expected), "{actual}");
        }
    }
}

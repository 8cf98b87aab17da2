//! Where a bucket is, given the endpoint of its S3 store.

use url::Url;

use super::express;

/// The URL below which the bucket's objects are.
pub fn bucket_url(endpoint: &str, bucket: &str, region: &str, is_virtual_hosted: bool) -> String {
    let endpoint = endpoint.trim_end_matches('/');
    let domain = Url::parse(endpoint).ok().and_then(|url| url.domain().map(str::to_owned));
    // No name can go in front of an IP address.
    let Some(domain) = domain else { return format!("{endpoint}/{bucket}") };
    // At AWS, a directory bucket answers only under a host of its own, in its zone.
    let zone = express::zone_of(bucket).filter(|_| domain.ends_with(".amazonaws.com"));
    match zone {
        Some(zone) if !domain.contains("s3express") => {
            format!("https://{bucket}.s3express-{zone}.{region}.amazonaws.com")
        }
        None if !is_virtual_hosted => format!("{endpoint}/{bucket}"),
        _ if domain.starts_with(&format!("{bucket}.")) => endpoint.to_owned(),
        _ => endpoint.replacen("://", &format!("://{bucket}."), 1),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_virtual_hosted_url_always_names_its_bucket() {
        let url = |endpoint| bucket_url(endpoint, "b", "r", true);
        assert_eq!(url("https://s3.example/"), "https://b.s3.example");
        assert_eq!(url("https://b.s3.example"), "https://b.s3.example");
        assert_eq!(url("http://127.0.0.1:9000"), "http://127.0.0.1:9000/b");
        assert_eq!(bucket_url("https://s3.example", "b", "r", false), "https://s3.example/b");
    }

    #[test]
    fn a_directory_bucket_at_aws_is_reached_in_its_zone() {
        let url = |endpoint| bucket_url(endpoint, "b--az1--x-s3", "r", false);
        for endpoint in ["https://s3.r.amazonaws.com", "https://s3express-az1.r.amazonaws.com"] {
            assert_eq!(url(endpoint), "https://b--az1--x-s3.s3express-az1.r.amazonaws.com");
        }
        assert_eq!(url("http://proxy:9000"), "http://proxy:9000/b--az1--x-s3");
    }
}

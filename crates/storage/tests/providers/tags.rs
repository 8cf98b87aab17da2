//! An ETag goes in quotes, as R2 demands, unless the store has shown that it refuses those, as Ceph does.

use freshet_storage::{Put, Store, StoreError, Tag};

use crate::{BODY, Provider};

/// Replaces the object whose tag is `a`. Each request gets the next status, with that ETag. Returns the outcome,
/// and each request's condition, or else its method.
async fn replace(s3: &Provider, answers: &[(u16, &str)]) -> (Result<Tag, StoreError>, Vec<String>) {
    let mut sent = Vec::new();
    let answer = async {
        for (status, tag) in answers {
            let request = s3.answer_with(*status, &format!("etag: \"{tag}\"\r\n"), "").await;
            let condition = request.lines().find_map(|line| line.strip_prefix("if-match: "));
            sent.extend(condition.or(request.split(' ').next()).map(str::to_owned));
        }
        s3.answer(500).await
    };
    let outcome = tokio::select! {
        biased;
        request = answer => panic!("one request too many: {request}"),
        outcome = s3.store.put("key", BODY.into(), Put::IfMatch(Tag::new("a"))) => outcome,
    };
    (outcome, sent)
}

fn exchange(outcome: Option<&str>, sent: &str) -> (Result<Tag, StoreError>, Vec<String>) {
    (outcome.map(Tag::new).ok_or(StoreError::Exists), sent.split(' ').map(str::to_owned).collect())
}

#[tokio::test]
async fn a_store_that_takes_quotes_never_gets_a_bare_tag() {
    let s3 = Provider::s3().await;
    assert_eq!(replace(&s3, &[(412, ""), (200, "other")]).await, exchange(None, r#""a" HEAD"#));
    assert_eq!(replace(&s3, &[(200, "b")]).await, exchange(Some("b"), r#""a""#));
    assert_eq!(replace(&s3, &[(412, "")]).await, exchange(None, r#""a""#));
}

#[tokio::test]
async fn a_store_that_refuses_the_right_tag_in_quotes_gets_bare_ones_from_then_on() {
    let s3 = Provider::s3().await;
    let first = replace(&s3, &[(412, ""), (200, "a"), (200, "b")]).await;
    assert_eq!(first, exchange(Some("b"), r#""a" HEAD a"#));
    assert_eq!(replace(&s3, &[(200, "b")]).await, exchange(Some("b"), "a"));
    assert_eq!(replace(&s3, &[(412, "")]).await, exchange(None, "a"));
}

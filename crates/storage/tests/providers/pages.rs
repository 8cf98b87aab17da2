//! A page of a listing is one answer of the provider.

use freshet_storage::{ListedPage, Store};

use super::Provider;

fn page_of_s3(key: Option<&str>, token: &str) -> String {
    let object = key.map(|key| {
        format!(
            "<Contents><Key>{key}</Key><Size>1</Size>\
             <LastModified>2020-01-01T00:00:00Z</LastModified></Contents>"
        )
    });
    format!(
        "<ListBucketResult>{}<NextContinuationToken>{token}</NextContinuationToken></ListBucketResult>",
        object.unwrap_or_default()
    )
}

fn page_of_azure(key: Option<&str>, token: &str) -> String {
    let blob = key.map(|key| {
        format!(
            "<Blob><Name>{key}</Name><Properties><Content-Length>1</Content-Length>\
             <Last-Modified>Wed, 01 Jan 2020 00:00:00 GMT</Last-Modified>\
             <Content-Type>a/b</Content-Type></Properties></Blob>"
        )
    });
    format!(
        "<EnumerationResults><Blobs>{}</Blobs><NextMarker>{token}</NextMarker></EnumerationResults>",
        blob.unwrap_or_default()
    )
}

#[tokio::test]
async fn a_page_is_the_first_answer_with_a_later_key_and_is_joined_to_no_other() {
    let formats = [page_of_s3, page_of_s3, page_of_azure];
    for (provider, page) in Provider::all().await.into_iter().zip(formats) {
        for token in ["more", ""] {
            let answers = async {
                let sent = provider.answer_with(200, "", &page(None, "more")).await;
                provider.answer_with(200, "", &page(Some("p/runs/0"), "more")).await;
                provider.answer_with(200, "", &page(Some("p/runs/2"), token)).await;
                sent
            };
            let (sent, listed) =
                tokio::join!(answers, provider.store.list_one_page("runs/", "runs/1"));
            let keys = vec!["runs/2".to_owned()];
            assert_eq!(listed, Ok(ListedPage { keys, is_last: token.is_empty() }));
            assert!(
                sent.contains("prefix=p%2Fruns%2F&") && sent.contains("=p%2Fruns%2F1"),
                "{sent}"
            );
        }
    }
}

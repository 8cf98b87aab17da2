//! Clients that cancel and repeat their requests, at a door whose application is behind.

use futures::future::join_all;
use h2::Reason;
use tokio::time::advance;

use crate::rig::*;

/// Runs `work` while the application is behind, and each turn takes 100 ms.
async fn while_behind<T>(client: &Http2, work: impl Future<Output = T>) -> T {
    let _behind = client.get("/behind").await.unwrap();
    let pass_time = async {
        loop {
            advance(SECOND / 10).await;
        }
    };
    tokio::select! {
        biased;
        done = work => done,
        () = pass_time => unreachable!(),
    }
}

/// Sends more requests than such a door reads in a second, on each of ten connections. Returns how many are refused.
async fn refused_of_flood(clients: &[Http2]) -> usize {
    let upload = async |client: &Http2| {
        let (response, mut body) = client.begin_upload("/upload", Some(100)).await;
        body.send_data(vec![0; 100].into(), true).unwrap();
        response.await
    };
    let uploads = clients.iter().cycle().take(10 * 1500).map(upload);
    let outcomes = tokio::task::unconstrained(join_all(uploads)).await;
    let errors = Vec::from_iter(outcomes.into_iter().filter_map(Result::err));
    assert!(
        errors.iter().all(|it| it.is_go_away() && it.reason() == Some(Reason::NO_ERROR)),
        "{errors:?}"
    );
    errors.len()
}

#[tokio::test(start_paused = true)]
async fn only_after_many_cancelled_changes_are_backlogs_refused_unread_and_open_requests_go_on() {
    // The flooding clients cancel the requests themselves, or else another client of their tenant does.
    for (cancelled, are_reads, by_another, is_storm) in [
        (0, false, false, false),
        (600, true, false, false),
        (600, false, true, false),
        (600, false, false, true),
    ] {
        let rig = Rig::with(PLENTY, None, 1);
        let (quiet, clients) =
            (rig.http2(65_535).await, join_all((0..10).map(|_| rig.http2(65_535))).await);
        let mut open = join_all(clients.iter().map(|it| it.begin_upload("/upload", Some(1)))).await;
        let give_up = async |number: usize| {
            let client =
                if by_another || number % 11 == 10 { &quiet } else { &clients[number % 11] };
            if are_reads {
                return (client.get("/wait").await.unwrap(), None);
            }
            let (response, body) = client.begin_upload("/upload", None).await;
            (response, Some(body))
        };
        let given_up = join_all((0..cancelled).map(give_up)).await;
        tokio::time::sleep(MOMENT).await;
        drop(given_up);
        tokio::time::sleep(MOMENT).await;

        let flood = async {
            let (refused, quiet_status) =
                tokio::join!(refused_of_flood(&clients), quiet.upload(10));
            open.iter_mut().for_each(|(_, body)| body.send_data("x".into(), true).unwrap());
            let responses = join_all(open.into_iter().map(|it| it.0)).await;
            assert!(
                quiet_status == 200 && responses.into_iter().all(|it| it.unwrap().status() == 200)
            );
            refused
        };
        let refused = while_behind(&quiet, flood).await;
        assert_eq!(refused > 0, is_storm);
        // A refused request has had no effect, and the application knows that its client is away.
        assert_eq!(rig.seen.lock().bodies, 10 * 1500 - refused + 11);
        assert_eq!(rig.seen.lock().was_kept_away, is_storm);
    }
}

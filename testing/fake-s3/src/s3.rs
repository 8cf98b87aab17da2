//! The S3 operations, each taking effect atomically at a random moment within its latency.

use std::ops::Bound;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use http::StatusCode;
use rand::seq::SliceRandom;
use s3s::dto::*;
use s3s::{S3, S3Error, S3ErrorCode, S3Request, S3Response, S3Result, s3_error};
use tokio::time::{Instant, sleep_until};

use crate::body::Body;
use crate::bucket::{Bucket, Listed, Listing, with_flipped_bit};
use crate::conditions::{Conditions, Faults, PutFate, happens};
use crate::{LOG_BUCKETS, Store, upload};

const MAX_KEYS: i32 = 1000;

pub struct Api(pub Arc<Store>);

impl Api {
    fn conditions(&self) -> Conditions {
        *self.0.conditions.lock()
    }

    /// Lets `lead` and one latency pass, and applies `effect` at some point of the latter.
    async fn perform<T: Send + 'static>(
        &self,
        bucket: String,
        lead: Duration,
        effect: impl FnOnce(&mut Bucket) -> S3Result<T> + Send + 'static,
    ) -> S3Result<T> {
        let Conditions { latency, faults, limits, .. } = self.conditions();
        let slowness = limits.slow_spells.map_or(1, |it| it.factor_at(self.0.started.elapsed()));
        let latency = latency.draw(&mut rand::rng()) * slowness;
        let start = Instant::now() + lead;
        let result = if faults.outage {
            Err(s3_error!(ServiceUnavailable, "the store is down"))
        } else if happens(faults.throttle_rate) {
            Err(s3_error!(SlowDown, "the store is throttling requests"))
        } else if happens(faults.key_service_throttle_rate) {
            Err(custom_error(StatusCode::BAD_REQUEST, "ThrottlingException"))
        } else {
            // A task of its own, because a client that hangs up takes nothing back.
            let store = self.0.clone();
            let landing = tokio::spawn(async move {
                reach(start + latency.mul_f64(rand::random())).await;
                store.in_bucket(&bucket, effect)
            });
            landing.await.map_err(S3Error::internal_error)?
        };
        reach(start + latency).await;
        result
    }

    /// Refuses a PUT that goes beyond the write rate of its key or of its prefix.
    fn check_write_rates(
        &self,
        PutObjectInput { bucket, key, .. }: &PutObjectInput,
    ) -> S3Result<()> {
        let limits = self.conditions().limits;
        let key_is_hot = |per_s: u32| {
            let written = self.0.in_bucket(bucket, |bucket| Some(bucket.get(key)?.modified));
            written
                .is_some_and(|at| at.elapsed().unwrap_or_default() * per_s < Duration::from_secs(1))
        };
        let prefix_is_hot = |per_s| !self.0.prefix_writes.lock().admit(key, per_s);
        let mut refusal = s3_error!(SlowDown, "too many writes");
        if limits.key_writes_per_s.is_some_and(key_is_hot) {
            refusal.set_status_code(StatusCode::TOO_MANY_REQUESTS);
        } else if !limits.prefix_writes_per_s.is_some_and(prefix_is_hot) {
            return Ok(());
        }
        self.0.stats.lock().count_throttled(key);
        Err(refusal)
    }

    /// The error code for one key of a bulk delete, if it gets one.
    fn refusal_to_delete(&self, key: &str) -> Option<&'static str> {
        let Conditions { faults, limits, .. } = self.conditions();
        let rate = limits.prefix_writes_per_s.filter(|_| limits.deletes_are_writes);
        if rate.is_some_and(|per_s| !self.0.prefix_writes.lock().admit(key, per_s)) {
            return Some("SlowDown");
        }
        happens(faults.delete_failure_rate).then_some("InternalError")
    }

    fn delete_delay(&self) -> Duration {
        Duration::from_millis(self.conditions().limits.delete_delay_ms)
    }

    async fn read(&self, bucket: String, key: String) -> S3Result<super::bucket::Object> {
        let rate = self.conditions().limits.prefix_reads_per_s;
        if rate.is_some_and(|per_s| !self.0.prefix_reads.lock().admit(&key, per_s)) {
            self.0.stats.lock().reads_throttled += 1;
            let refuse = |_: &mut Bucket| Err(s3_error!(SlowDown, "too many reads"));
            return self.perform(bucket, Duration::ZERO, refuse).await;
        }
        let find = move |bucket: &mut Bucket| bucket.get(&key).cloned().ok_or(s3_error!(NoSuchKey));
        self.perform(bucket, Duration::ZERO, find).await
    }
}

/// Sleeps unless `moment` has passed: the timer would round even that up to a millisecond.
async fn reach(moment: Instant) {
    if moment > Instant::now() {
        sleep_until(moment).await;
    }
}

fn custom_error(status: StatusCode, code: &'static str) -> S3Error {
    let mut error = S3Error::new(S3ErrorCode::Custom(code.into()));
    error.set_status_code(status);
    error
}

fn part_failed(error: anyhow::Error) -> S3Error {
    s3_error!(InternalError, "a part of the store failed: {error:#}")
}

/// Stores `body` if the request's preconditions hold, and returns its ETag.
fn put_if(
    bucket: &mut Bucket,
    request: &PutObjectInput,
    body: Body,
    faults: Faults,
) -> S3Result<String> {
    let is_conditional = request.if_match.is_some() || request.if_none_match.is_some();
    if is_conditional && happens(faults.conflict_rate) {
        return Err(custom_error(StatusCode::CONFLICT, "ConditionalRequestConflict"));
    }
    let current = bucket.get(&request.key);
    let matches = |condition: &ETagCondition| match condition {
        ETagCondition::Any => current.is_some(),
        ETagCondition::ETag(etag) => current.is_some_and(|object| object.etag == etag.value()),
    };
    let ignores_tag =
        if current.is_some() { faults.ignores_tags } else { faults.replaces_missing_keys };
    let if_match = request.if_match.as_ref().filter(|_| !ignores_tag);
    if if_match.is_some() && current.is_none() {
        return Err(s3_error!(NoSuchKey));
    }
    if request.if_none_match.as_ref().is_some_and(matches) || !if_match.is_none_or(matches) {
        return Err(s3_error!(PreconditionFailed));
    }
    Ok(bucket.put(&request.key, body))
}

#[async_trait]
impl S3 for Api {
    async fn put_object(
        &self,
        mut request: S3Request<PutObjectInput>,
    ) -> S3Result<S3Response<PutObjectOutput>> {
        let conditions = self.conditions();
        let body = upload::receive(&mut request.input).await?;
        self.0.stats.lock().count_put(&request.input.key, body.len());
        upload::verify(&request, &body)?;
        self.0.link.transfer(body.len()).await;
        if let Err(refusal) = self.check_write_rates(&request.input) {
            return self.perform(request.input.bucket, Duration::ZERO, |_| Err(refusal)).await;
        }

        let fate = conditions.draw_put_fate();
        let mut lead = conditions.transfer_time(body.len());
        if let PutFate::LandsAfter(hang) = fate {
            lead += hang;
        }
        let is_torn = fate == PutFate::Tears;
        let torn = is_torn.then(|| body.slice(..rand::random_range(0..body.len().max(1))));
        let body =
            Body::keep(body, self.0.dir.as_deref()).await.map_err(S3Error::internal_error)?;
        let written_at = request.headers.get(crate::WRITTEN_AT).and_then(|it| it.to_str().ok());
        let written_at = written_at.and_then(|it| humantime::parse_rfc3339(it).ok());
        let (input, faults) = (Arc::new(request.input), conditions.faults);
        if happens(faults.duplicate_rate) {
            let (store, input, body) = (self.0.clone(), input.clone(), body.clone());
            tokio::spawn(async move {
                reach(Instant::now() + lead + Duration::from_millis(faults.duplicate_ms)).await;
                drop(store.in_bucket(&input.bucket, |bucket| put_if(bucket, &input, body, faults)));
            });
        }
        let landing = self.perform(input.bucket.clone(), lead, move |bucket| {
            match fate {
                PutFate::Lands | PutFate::LandsAfter(_) => {
                    let etag = put_if(bucket, &input, body, faults)?;
                    if let Some(time) = written_at {
                        bucket.backdate(&input.key, time);
                    }
                    return Ok(etag);
                }
                PutFate::LandsButFails | PutFate::Tears => {
                    drop(put_if(bucket, &input, torn.map_or(body, Body::InMemory), faults));
                }
                PutFate::Fails => {}
            }
            Err(s3_error!(InternalError, "the upload failed"))
        });
        let e_tag = Some(ETag::Strong(landing.await?));
        Ok(S3Response::new(PutObjectOutput { e_tag, ..Default::default() }))
    }

    async fn get_object(
        &self,
        request: S3Request<GetObjectInput>,
    ) -> S3Result<S3Response<GetObjectOutput>> {
        let GetObjectInput { bucket, key, range, .. } = request.input;
        let asked = range.and_then(|it| it.check(u64::MAX).ok());
        self.0.stats.lock().count_get(&key, asked);
        let object = self.read(bucket, key.clone()).await?;

        let (mut wanted, mut content_range) = (0..object.body.len(), None);
        if let Some(range) = range {
            let size = object.body.len() as u64;
            let std::ops::Range { start, end } = range.check(size)?;
            content_range = Some(format!("bytes {start}-{}/{size}", end.saturating_sub(1)));
            wanted = start as usize..end as usize;
        }
        let mut body = object.body.read(wanted).await.map_err(S3Error::internal_error)?;
        let conditions = self.conditions();
        if !body.is_empty() && happens(conditions.faults.flip_rate) {
            body = with_flipped_bit(&body, rand::random_range(0..body.len() as u64 * 8));
        }
        reach(Instant::now() + conditions.transfer_time(body.len())).await;
        self.0.stats.lock().count_sent(&key, body.len());
        self.0.link.transfer(body.len()).await;
        Ok(S3Response::new(GetObjectOutput {
            content_length: Some(body.len() as i64),
            content_range,
            body: Some(s3s::Body::from(body).into()),
            e_tag: Some(ETag::Strong(object.etag)),
            last_modified: Some(object.modified.into()),
            ..Default::default()
        }))
    }

    async fn head_object(
        &self,
        request: S3Request<HeadObjectInput>,
    ) -> S3Result<S3Response<HeadObjectOutput>> {
        self.0.stats.lock().head += 1;
        let object = self.read(request.input.bucket, request.input.key).await?;
        Ok(S3Response::new(HeadObjectOutput {
            content_length: Some(object.body.len() as i64),
            e_tag: Some(ETag::Strong(object.etag)),
            last_modified: Some(object.modified.into()),
            ..Default::default()
        }))
    }

    async fn list_objects_v2(
        &self,
        request: S3Request<ListObjectsV2Input>,
    ) -> S3Result<S3Response<ListObjectsV2Output>> {
        self.0.stats.lock().list += 1;
        let input = request.input;
        let is_directory_bucket = LOG_BUCKETS.contains(&input.bucket.as_str());
        let is_folder = |prefix: &String| prefix.is_empty() || prefix.ends_with('/');
        if is_directory_bucket
            && (input.start_after.is_some() || !input.prefix.iter().all(is_folder))
        {
            return Err(s3_error!(InvalidRequest, "a directory bucket lists only whole folders"));
        }
        let delay = Duration::from_millis(self.conditions().limits.list_delay_ms);
        let listing = Listing {
            prefix: input.prefix.unwrap_or_default(),
            delimiter: input.delimiter.unwrap_or_default(),
            from: match (input.continuation_token, input.start_after) {
                (Some(next_key), _) => Bound::Included(next_key),
                (None, after) => after.map_or(Bound::Unbounded, Bound::Excluded),
            },
            limit: input.max_keys.unwrap_or(MAX_KEYS).clamp(0, MAX_KEYS) as usize,
        };
        let asked = listing.clone();
        let own = self.perform(input.bucket.clone(), delay, move |it| Ok(it.list(&asked))).await?;
        let page = self.0.parts.extend(own, &input.bucket, &listing).await.map_err(part_failed)?;
        let (key_count, mut contents, mut groups) = (page.entries.len(), Vec::new(), Vec::new());
        for (key, listed) in page.entries {
            match listed {
                None => groups.push(CommonPrefix { prefix: Some(key) }),
                Some(Listed { size, etag, modified }) => contents.push(Object {
                    key: Some(key),
                    size: Some(size as i64),
                    e_tag: Some(ETag::Strong(etag)),
                    last_modified: Some(modified.into()),
                    ..Default::default()
                }),
            }
        }
        if is_directory_bucket {
            contents.shuffle(&mut rand::rng());
        }
        Ok(S3Response::new(ListObjectsV2Output {
            key_count: Some(key_count as i32),
            contents: Some(contents),
            common_prefixes: Some(groups),
            is_truncated: Some(page.next_key.is_some()),
            next_continuation_token: page.next_key,
            ..Default::default()
        }))
    }

    async fn list_object_versions(
        &self,
        request: S3Request<ListObjectVersionsInput>,
    ) -> S3Result<S3Response<ListObjectVersionsOutput>> {
        self.0.stats.lock().list += 1;
        let key = Some(request.input.prefix.unwrap_or_default() + "deleted");
        let old = ObjectVersion { key, is_latest: Some(false), ..Default::default() };
        let versions = self.conditions().faults.keeps_old_versions.then(|| vec![old]);
        let page =
            ListObjectVersionsOutput { versions, is_truncated: Some(false), ..Default::default() };
        self.perform(request.input.bucket, Duration::ZERO, |_| Ok(S3Response::new(page))).await
    }

    async fn delete_object(
        &self,
        request: S3Request<DeleteObjectInput>,
    ) -> S3Result<S3Response<DeleteObjectOutput>> {
        self.0.stats.lock().delete += 1;
        let DeleteObjectInput { bucket, key, .. } = request.input;
        self.perform(bucket, self.delete_delay(), move |bucket| Ok(bucket.remove(&key))).await?;
        Ok(S3Response::new(DeleteObjectOutput::default()))
    }

    async fn delete_objects(
        &self,
        request: S3Request<DeleteObjectsInput>,
    ) -> S3Result<S3Response<DeleteObjectsOutput>> {
        self.0.stats.lock().delete += 1;
        let DeleteObjectsInput { bucket, delete, .. } = request.input;
        if delete.objects.len() > MAX_KEYS as usize {
            return Err(s3_error!(MalformedXML, "delete at most {MAX_KEYS} keys at once"));
        }
        let (mut accepted, mut errors) = (Vec::new(), Vec::new());
        for ObjectIdentifier { key, .. } in delete.objects {
            match self.refusal_to_delete(&key) {
                None => accepted.push(key),
                Some(code) => errors.push(Error {
                    key: Some(key),
                    code: Some(code.to_owned()),
                    message: Some("try again".to_owned()),
                    ..Default::default()
                }),
            }
        }
        let removal = self.perform(bucket.clone(), self.delete_delay(), move |bucket| {
            bucket.remove_all(&accepted);
            Ok(accepted)
        });
        let keys = removal.await?;
        self.0.parts.remove(&bucket, &keys).await.map_err(part_failed)?;
        let deleted =
            keys.into_iter().map(|key| DeletedObject { key: Some(key), ..Default::default() });
        let deleted = (delete.quiet != Some(true)).then(|| deleted.collect());
        Ok(S3Response::new(DeleteObjectsOutput {
            deleted,
            errors: Some(errors),
            ..Default::default()
        }))
    }
}

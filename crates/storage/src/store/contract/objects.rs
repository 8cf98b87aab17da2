//! Tests of plain requests: PUT, GET, listing and DELETE.

use bytes::Bytes;

use super::scratch::{BrokenRule, ScratchSpace, concurrently, failed, require};
use crate::{ListedObject, Put, Store, StoreError, keys};

/// The size in bytes of the largest upload: that of the largest record.
const LARGEST_OBJECT: usize = 8 << 20;
/// How many objects are listed. It is more than the 1,000 of a page on S3 and Google Cloud Storage.
const LISTED_OBJECTS: usize = 1_050;
/// How many objects are deleted at once. It is more than the 256 of a batch on Azure.
const DELETED_OBJECTS: usize = 300;

/// Each kind of request is allowed.
pub async fn access(scratch: &ScratchSpace) -> Result<String, BrokenRule> {
    let key = scratch.key("access");
    scratch.put(&key, &scratch.random_bytes(16)).await?;
    scratch.get(&key, None).await?;
    scratch.get(&scratch.key("absent"), None).await?;
    scratch.list(&scratch.key(""), &scratch.key(keys::END)).await?;
    scratch.delete(&[key]).await?;
    Ok("PUT, GET, listing and DELETE are allowed".to_owned())
}

/// A GET sees the last PUT, even if it has just found the key absent, or found other bytes.
pub async fn read_after_write(scratch: &ScratchSpace) -> Result<String, BrokenRule> {
    let write_twice = async |size: usize| {
        let key = scratch.key(format_args!("read-{size}"));
        require(scratch.get(&key, None).await?.is_none(), "a GET found an absent object")?;
        for body in [scratch.random_bytes(size), Bytes::new()] {
            scratch.put(&key, &body).await?;
            let Some(found) = scratch.get(&key, None).await? else {
                return Err(BrokenRule("an object was absent just after its PUT".to_owned()));
            };
            require(found == body, "a GET returned other bytes than the last PUT had stored")?;
        }
        Ok(())
    };
    concurrently((0..16).map(|halvings| write_twice(LARGEST_OBJECT >> halvings))).await?;
    Ok(format!("new and replaced objects of up to {} MiB are seen at once", LARGEST_OBJECT >> 20))
}

/// A ranged GET returns exactly the part of its range that the object has.
pub async fn ranges(scratch: &ScratchSpace) -> Result<String, BrokenRule> {
    for size in [100_000, 0] {
        let key = scratch.key(format_args!("range-{size}"));
        let body = scratch.random_bytes(size);
        scratch.put(&key, &body).await?;
        for range in [0..1, 65_000..66_000, 99_999..100_000, 99_000..200_000, 100_000..100_001] {
            let wanted = body.slice(size.min(range.start)..size.min(range.end));
            let found = scratch.get(&key, Some(range.start as u64..range.end as u64)).await?;
            let otherwise = format!("bytes {range:?} of an object of {size} bytes were wrong");
            require(found == Some(wanted), otherwise)?;
        }
    }
    Ok("ranges within, across and past the end of an object are right".to_owned())
}

/// A listing has exactly the objects between its two keys, in order and with their sizes.
pub async fn listing(scratch: &ScratchSpace) -> Result<String, BrokenRule> {
    let key = |number: usize| scratch.key(format_args!("list-{number:04}"));
    let object = |number: usize| ListedObject {
        key: key(number),
        bytes: number as u64 % 3,
        written_at: None,
    };
    let objects = Vec::from_iter((0..LISTED_OBJECTS).map(object));
    let put = async |object: &ListedObject| {
        scratch.put(&object.key, &scratch.random_bytes(object.bytes as usize)).await
    };
    // They are written backwards, in case the store lists in the order of writing.
    concurrently(objects.iter().rev().map(put)).await?;

    let untimed = |mut listed: Vec<ListedObject>| {
        listed.iter_mut().for_each(|object| object.written_at = None);
        listed
    };
    let all = untimed(scratch.list(&scratch.key("list-"), &key(LISTED_OBJECTS)).await?);
    let otherwise = format!("{LISTED_OBJECTS} new objects were listed wrongly, as {}", all.len());
    require(all == objects, otherwise)?;
    let some = untimed(scratch.list(&key(500), &key(600)).await?);
    require(some == objects[501..600], "the objects between two keys were listed wrongly")?;
    let page = untimed(scratch.list_first(&key(500), 99).await?);
    require(page == some, "the first objects after a key were listed wrongly")?;
    Ok(format!("{LISTED_OBJECTS} new objects are listed at once, and from any key"))
}

/// A bulk delete removes its objects and no others. Absent keys among them are no error.
pub async fn deletion(scratch: &ScratchSpace) -> Result<String, BrokenRule> {
    let key = |number: usize| scratch.key(format_args!("delete-{number:04}"));
    let keys = Vec::from_iter((0..=DELETED_OBJECTS).map(key));
    let (kept, deleted) = (&keys[DELETED_OBJECTS], &keys[..DELETED_OBJECTS]);
    let body = scratch.random_bytes(16);
    // Every tenth key stays absent.
    let present = keys.iter().enumerate().filter(|(number, _)| number % 10 != 5);
    concurrently(present.map(|(_, key)| scratch.put(key, &body))).await?;
    scratch.delete(deleted).await?;

    let left = scratch.list(&scratch.key("delete-"), kept).await?;
    require(left.is_empty(), format!("{} deleted objects are still listed", left.len()))?;
    require(scratch.get(&deleted[0], None).await?.is_none(), "a deleted object can be read")?;
    require(scratch.get(kept, None).await?.is_some(), "another object was deleted too")?;
    Ok(format!("{DELETED_OBJECTS} keys are deleted in one call"))
}

/// An upload that does not match its checksum is refused. `corrupting` damages what it uploads.
pub async fn checksums(
    scratch: &ScratchSpace,
    corrupting: &dyn Store,
) -> Result<String, BrokenRule> {
    let key = scratch.key("checksum");
    let body = scratch.random_bytes(100_000);
    match scratch.retry(|| scratch.put_once(corrupting, &key, &body, Put::Overwrite)).await {
        Err(StoreError::Denied(_)) => {}
        Err(error) => return Err(failed("PUT", error)),
        Ok(_) => return Err(BrokenRule("an upload with a flipped bit was accepted".to_owned())),
    }
    let is_absent = scratch.get(&key, None).await?.is_none();
    require(is_absent, "an upload with a flipped bit was refused, but stored")?;
    Ok("an upload with a flipped bit is refused".to_owned())
}

//! What the store did for each byte of records, and what that comes to for 30 TB a month.

use freshet_fake_s3::Stats;
use serde_json::json;

use super::Figures;
use super::rig::Rig;
use crate::bench::store_meter::{PROBE_PREFIX, Requests};

const GB: f64 = 1e9;
const GB_PER_MONTH: f64 = 30_000.0;
const DOLLARS_PER_GB_MONTH: f64 = 0.023;
const LOG_PREFIXES: [&str; 2] = ["log/", "acks/"];

impl Rig {
    /// Notes what the store did between two readings, in which `record_bytes` were written.
    ///
    /// The log's PUTs go by time and nodes, not by bytes, so they are left out of the requests per
    /// GB. They cost $13 a month for each PUT a second, whatever is written.
    pub fn note_bill(&mut self, before: &Stats, after: &Stats, record_bytes: u64) {
        let gb = record_bytes as f64 / GB;
        let (mut folders, mut written_gb, mut log_gb) = (Figures::new(), 0.0, 0.0);
        let list = (after.list - before.list) as f64 / gb;
        let mut per_gb = Requests { put: 0.0, get: 0.0, head: 0.0, list, delete: 0.0 };
        for (prefix, now) in after.prefixes.iter().filter(|(prefix, _)| *prefix != PROBE_PREFIX) {
            let then = before.prefixes.get(prefix).copied().unwrap_or_default();
            let (put, get) = ((now.put - then.put) as f64 / gb, (now.get - then.get) as f64 / gb);
            let folder_gb = (now.bytes_in - then.bytes_in) as f64 / GB;
            let figures = json!({
                "put_per_gb": put,
                "get_per_gb": get,
                "write_amplification": folder_gb / gb,
                "objects": now.objects,
                "bytes_stored": now.bytes_stored,
            });
            folders.insert(prefix.clone(), figures);
            written_gb += folder_gb;
            if LOG_PREFIXES.contains(&prefix.as_str()) {
                log_gb += folder_gb;
            } else {
                (per_gb.put, per_gb.get) = (per_gb.put + put, per_gb.get + get);
            }
        }
        let stored_gb = after.bytes_stored.saturating_sub(before.bytes_stored) as f64 / GB;
        self.note("record_gb", gb);
        self.note("folders", folders);
        self.note("write_amplification", written_gb / gb);
        self.note("write_amplification_without_log", (written_gb - log_gb) / gb);
        self.note("put_per_gb_without_log", per_gb.put);
        self.note("get_per_gb_without_log", per_gb.get);
        self.note("dollars_30tb_requests_without_log", per_gb.dollars() * GB_PER_MONTH);
        self.note(
            "dollars_30tb_kept_a_month",
            stored_gb / gb * GB_PER_MONTH * DOLLARS_PER_GB_MONTH,
        );
    }
}

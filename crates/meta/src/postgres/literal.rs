//! Values as SQL text. There are only numbers and hexadecimal digits, so nothing needs escaping.

use bytes::Bytes;
use freshet_core::cluster::Fingerprint;
use freshet_core::{LogPosition, NodeEpoch};

use crate::columns::{self, count};
use crate::{TableKey, TableRow};

pub trait Literal: Sync {
    fn sql(&self) -> String;
}

impl Literal for i64 {
    fn sql(&self) -> String {
        format!("'{self}'")
    }
}

impl Literal for LogPosition {
    fn sql(&self) -> String {
        count(self.0).sql()
    }
}

impl Literal for NodeEpoch {
    fn sql(&self) -> String {
        count(self.0).sql()
    }
}

impl Literal for Fingerprint {
    fn sql(&self) -> String {
        i64::from(self.0.cast_signed()).sql()
    }
}

impl Literal for Bytes {
    fn sql(&self) -> String {
        format!("decode('{}','hex')", hex::encode(self))
    }
}

impl<T: Literal> Literal for Option<T> {
    fn sql(&self) -> String {
        self.as_ref().map_or_else(|| "null".into(), T::sql)
    }
}

impl Literal for &[TableKey] {
    fn sql(&self) -> String {
        array("freshet.table_key", self.iter().map(key))
    }
}

impl Literal for &[TableRow] {
    fn sql(&self) -> String {
        let fields = |row: &TableRow| format!("{},{}", key(&row.key), row.table.sql());
        array("freshet.tables", self.iter().map(fields))
    }
}

fn key(key: &TableKey) -> String {
    columns::from_table_key(*key).map(|column| column.sql()).join(",")
}

fn array(of: &str, rows: impl Iterator<Item = String>) -> String {
    let rows: Vec<_> = rows.map(|fields| format!("({fields})")).collect();
    format!("array[{}]::{of}[]", rows.join(","))
}

//! A POST that claims a stream for one writer.

use freshet_core::stream::Op;

use super::write::{WriteHeaders, flag};
use crate::error::ApiError;
use crate::notation;

/// Parses the headers that ask for a claim, if there are any.
pub fn parse(fields: &WriteHeaders) -> Result<Option<Op>, ApiError> {
    match flag("Freshet-Claim", fields.claim)? {
        None => Ok(None),
        Some(false) => Err(ApiError::bad_request("set Freshet-Claim to true, or leave it out")),
        Some(true) => {
            let if_epoch = fields.if_epoch.map(|text| notation::number("Freshet-If-Epoch", text));
            Ok(Some(Op::Claim { if_epoch: if_epoch.transpose()? }))
        }
    }
}

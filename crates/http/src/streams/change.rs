//! The requests that store records: appends, and creates that are no forks. A [turn](crate::turn) makes their calls.

use freshet_core::StreamTag;
use freshet_core::stream::{Answer, Op, Outcome, Stamp, Terms};

use super::append::{AppendRequest, acknowledge};
use super::create::{self, CreateRequest};
use crate::error::ApiError;
use crate::response::ResponseBuilder;

/// The parsed headers of such a request.
pub enum ChangeRequest {
    Append(AppendRequest),
    Create(CreateRequest),
}

/// What its response needs besides the call's outcome.
pub enum ChangeReply {
    Append { producer_epoch: Option<u64> },
    Create { location: Vec<u8> },
}

impl ChangeRequest {
    pub fn stamp(&self) -> Option<&Stamp> {
        if let Self::Append(append) = self { append.stamp() } else { None }
    }

    /// Splits the body into records of at most `record_bytes`, and makes the call.
    pub fn with_body(
        self,
        body: &[u8],
        record_bytes: usize,
    ) -> Result<(Op, Terms, ChangeReply), ApiError> {
        match self {
            Self::Append(append) => {
                let (op, terms, producer_epoch) = append.into_call(body, record_bytes)?;
                Ok((op, terms, ChangeReply::Append { producer_epoch }))
            }
            Self::Create(create) => {
                let (op, terms, location) = create.into_call(body, record_bytes)?;
                Ok((op, terms, ChangeReply::Create { location }))
            }
        }
    }
}

impl ChangeReply {
    pub fn response_to(
        &self,
        outcome: Outcome,
        tag: StreamTag,
    ) -> Result<ResponseBuilder, ApiError> {
        match (self, outcome) {
            (Self::Create { location }, outcome) => {
                create::response_to(outcome, tag, location, false)
            }
            (Self::Append { producer_epoch }, Ok(Answer::Appended(ack))) => {
                Ok(acknowledge(ack, *producer_epoch))
            }
            (Self::Append { .. }, Ok(_)) => Err(ApiError::unexpected_answer()),
            (Self::Append { .. }, Err(refusal)) => Err(ApiError::Refused(refusal, tag)),
        }
    }
}

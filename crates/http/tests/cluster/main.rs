//! Tests of whole nodes on a paused clock, one situation at a time: what clients see over HTTP.

mod annotations;
mod claims_and_settings;
mod copies;
mod costly_calls;
mod events;
mod held_requests;
mod http;
mod http_reads;
mod keys;
mod lasting_overload;
mod links;
mod live_responses;
mod overload;
mod parking;
mod pooled_overload;
mod record_keys;
mod revocation;
mod revocation_model;
mod slow_replays;
mod snapshots;
mod subscriptions;
mod text_positions;
mod ttl;
mod ttl_in_outages;
mod ttl_of_waiting_clients;
mod turns;

//! Ordinary handlers: futures, for requests that are too rare to be worth more.
//!
//! A handler is polled in its door's turns, and first when its head has been decoded. So a connection's requests
//! begin in their order.

use std::task::{Context, Poll};

use freshet_admission::cost;
use futures::{FutureExt, StreamExt};

use super::Door;
use crate::mailbox::Order;
use crate::request::{Handler, HandlerWork, Stage};
use crate::timers::Timer;
use crate::{HandlerResponse, RequestHandle, RequestId, ResponseBody};

/// The most pieces that are taken from a streaming body at once, before other requests have their turn.
const PIECES_AT_ONCE: usize = 32;

impl Door {
    /// Passes a request whose response has not begun to an ordinary handler. The handler is dropped if the client
    /// cancels the request.
    pub fn hand_over<F>(&mut self, request: RequestId, handler: impl FnOnce(RequestHandle) -> F)
    where
        F: Future<Output = HandlerResponse> + Send + 'static,
    {
        let Some(handle) = self.handle(request) else { return };
        let work = HandlerWork::Responding(handler(handle).boxed());
        let waker = self.mailbox.waker(move || Order::Poll(request));
        self.requests[request.index()].stage = Stage::Handler(Some(Handler { work, waker }.into()));
        self.timers.clear(Timer::Deadline(request.index));
        self.charge_cpu(request, cost::PARSE_HEADERS);
        self.has_new_handler = true;
        self.poll_handler(request);
    }

    pub(super) fn poll_handler(&mut self, request: RequestId) {
        let Some(mut handler) = self.handler_of(request).and_then(Option::take) else { return };
        if self.run_handler(request, &mut handler).is_pending()
            && let Some(place) = self.handler_of(request)
        {
            *place = Some(handler);
        }
    }

    fn handler_of(&mut self, request: RequestId) -> Option<&mut Option<Box<Handler>>> {
        match &mut self.open(request)?.0.stage {
            Stage::Handler(handler) => Some(handler),
            Stage::Application | Stage::Sending | Stage::Gone => None,
        }
    }

    fn run_handler(
        &mut self,
        request: RequestId,
        Handler { work, waker }: &mut Handler,
    ) -> Poll<()> {
        let context = &mut Context::from_waker(waker);
        let mut pieces_left = PIECES_AT_ONCE;
        loop {
            match work {
                HandlerWork::Responding(responding) => {
                    let HandlerResponse { head, body } =
                        std::task::ready!(responding.poll_unpin(context));
                    match body {
                        ResponseBody::Full(bytes) => {
                            self.respond_shared(request, &head, &mut [bytes])
                        }
                        ResponseBody::Pieces(mut pieces) => {
                            self.respond_shared(request, &head, &mut pieces)
                        }
                        ResponseBody::Streaming(pieces) => {
                            self.send_head(request, &head, None);
                            *work = HandlerWork::Streaming(pieces);
                            continue;
                        }
                    }
                    return Poll::Ready(());
                }
                HandlerWork::Streaming(_) if !self.has_room(request) => return Poll::Pending,
                HandlerWork::Streaming(_) if pieces_left == 0 => {
                    waker.wake_by_ref();
                    return Poll::Pending;
                }
                HandlerWork::Streaming(pieces) => {
                    let Some(piece) = std::task::ready!(pieces.poll_next_unpin(context)) else {
                        self.finish(request);
                        return Poll::Ready(());
                    };
                    self.send_shared(request, piece);
                    pieces_left -= 1;
                }
            }
        }
    }
}

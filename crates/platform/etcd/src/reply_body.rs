//! Fails a reply's body as soon as it ends with anything but the status OK.
//!
//! The gRPC library reports a partial message before it looks at the status. A member that gives up in the middle of a
//! reply would then look like one that has sent a torn message and called it whole.

use std::pin::Pin;
use std::task::{Context, Poll, ready};

use http_body::Frame;
use tonic::body::Body;
use tonic::codegen::Bytes;
use tonic::codegen::http::{HeaderMap, Response, StatusCode};
use tonic::{Code, Status};

pub struct ReplyBody {
    body: Body,
    http_status: StatusCode,
    is_ok: bool,
}

impl ReplyBody {
    pub fn wrap(response: Response<Body>) -> Response<ReplyBody> {
        // A reply with no message has its status among its headers.
        let is_ok = Status::from_header_map(response.headers()).is_some_and(|it| it.code() == Code::Ok);
        let http_status = response.status();
        response.map(|body| ReplyBody { body, http_status, is_ok })
    }

    fn end(&mut self, trailers: Option<&HeaderMap>) -> Result<(), Status> {
        match trailers.and_then(Status::from_header_map) {
            Some(status) if status.code() != Code::Ok => return Err(status),
            Some(_) if self.http_status == StatusCode::OK => self.is_ok = true,
            None if self.is_ok => {}
            _ => {
                let why =
                    format!("the reply was cut off or is not gRPC, with HTTP status {}", self.http_status);
                return Err(Status::unknown(why));
            }
        }
        Ok(())
    }
}

impl http_body::Body for ReplyBody {
    type Data = Bytes;
    type Error = Status;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Status>>> {
        let frame = ready!(Pin::new(&mut self.body).poll_frame(context)).transpose()?;
        if !frame.as_ref().is_some_and(Frame::is_data) {
            self.end(frame.as_ref().and_then(Frame::trailers_ref))?;
        }
        Poll::Ready(frame.map(Ok))
    }
}

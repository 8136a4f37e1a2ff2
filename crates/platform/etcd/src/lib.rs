//! A client for etcd's gRPC API, over one connection that the caller has made.
//!
//! The usual crate needs `protoc` to build, and chooses members and reconnects by itself. We need
//! neither: the fleet decides when to fail over, and an adapter must know where each request went.
//! Nothing here retries or has a deadline, and once the connection breaks every call fails.

pub mod cluster;
pub mod kv;
pub mod lease;
mod reply_body;
pub mod status;

use std::error::Error;
use std::future::ready;
use std::io;
use std::iter::successors;

use futures::channel::mpsc;
use futures::{StreamExt, stream};
use hyper_util::rt::TokioIo;
use tokio::io::{AsyncRead, AsyncWrite};
use tonic::Streaming;
use tonic::body::Body;
use tonic::client::Grpc;
use tonic::codegen::http::Response;
use tonic::codegen::http::uri::PathAndQuery;
use tonic::transport::{Channel, Endpoint};
use tonic_prost::ProstCodec;
use tower::util::MapResponse;

use crate::reply_body::ReplyBody;

pub use tonic::{Code, Status};

const REPLY_LIMIT: usize = 65 << 20;

/// A request, and the method that answers it.
pub trait Method: prost::Message + 'static {
    const PATH: &'static str;
    type Reply: prost::Message + Default + 'static;
}

macro_rules! methods {
    ($($request:ty => $reply:ty, $path:literal;)*) => {$(
        impl $crate::Method for $request {
            const PATH: &'static str = concat!("/etcdserverpb.", $path);
            type Reply = $reply;
        }
    )*};
}
pub(crate) use methods;

type Connection = MapResponse<Channel, fn(Response<Body>) -> Response<ReplyBody>>;

/// Clones share the connection, and their calls run side by side.
#[derive(Clone)]
pub struct Client(Grpc<Connection>);

impl Client {
    /// `stream` is plain TCP, or TLS that has agreed on `h2`.
    pub async fn over(stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static) -> Result<Self, Status> {
        let mut stream = Some(TokioIo::new(stream));
        let only_once = tower::service_fn(move |_| {
            ready(stream.take().ok_or(io::Error::from(io::ErrorKind::NotConnected)))
        });
        let channel = Endpoint::from_static("http://localhost").connect_with_connector(only_once).await;
        let channel = channel.map_err(|error| Status::unavailable(error.to_string()))?;
        let connection: Connection = MapResponse::new(channel, ReplyBody::wrap);
        Ok(Self(Grpc::new(connection).max_decoding_message_size(REPLY_LIMIT)))
    }

    /// A longer reply is not read, and fails with [`Code::OutOfRange`].
    pub fn with_reply_limit(self, bytes: usize) -> Self {
        Self(self.0.max_decoding_message_size(bytes))
    }

    pub async fn call<M: Method>(&self, request: M) -> Result<M::Reply, Status> {
        let (request, path) = (tonic::Request::new(request), PathAndQuery::from_static(M::PATH));
        Ok(self.ready().await?.unary(request, path, ProstCodec::default()).await?.into_inner())
    }

    /// For a method that streams: sends its first request, and keeps the stream open until it is dropped.
    /// A member that has no leader ends it, where it would otherwise fall silent.
    pub async fn open<M: Method>(&self, first: M) -> Result<Stream<M>, Status> {
        self.open_stream(first, true).await
    }

    /// As [`Self::open`], but the stream outlasts a time without a leader.
    pub async fn open_without_leader<M: Method>(&self, first: M) -> Result<Stream<M>, Status> {
        self.open_stream(first, false).await
    }

    async fn open_stream<M: Method>(&self, first: M, needs_leader: bool) -> Result<Stream<M>, Status> {
        let (requests, later) = mpsc::unbounded();
        let mut request = tonic::Request::new(stream::iter([first]).chain(later));
        if needs_leader {
            request.metadata_mut().insert("hasleader", tonic::metadata::MetadataValue::from_static("true"));
        }
        let path = PathAndQuery::from_static(M::PATH);
        let replies = self.ready().await?.streaming(request, path, ProstCodec::default()).await?.into_inner();
        Ok(Stream { replies, requests })
    }

    async fn ready(&self) -> Result<Grpc<Connection>, Status> {
        let mut grpc = self.0.clone();
        grpc.ready().await.map_err(|error| Status::unavailable(error.to_string()))?;
        Ok(grpc)
    }
}

/// The error that this client found in the member's HTTP/2 frames, if that is why a call failed. A connection that ends,
/// even within a frame, is none, and neither is a reset or a GOAWAY that the member sent.
pub fn framing_error(status: &Status) -> Option<String> {
    let causes = successors(status.source(), |&cause| cause.source());
    let error =
        causes.filter_map(|cause| cause.downcast_ref::<h2::Error>()).find(|error| error.is_library())?;
    // For the other reasons, the client ended a stream or a connection of its own accord.
    let is_damage = matches!(
        error.reason()?,
        h2::Reason::PROTOCOL_ERROR
            | h2::Reason::FRAME_SIZE_ERROR
            | h2::Reason::COMPRESSION_ERROR
            | h2::Reason::FLOW_CONTROL_ERROR
    );
    is_damage.then(|| error.to_string())
}

/// Both directions of a method that streams.
pub struct Stream<M: Method> {
    replies: Streaming<M::Reply>,
    /// Ends our half of the stream when it is dropped. While that half is open the stream is never reset,
    /// and etcd goes on serving it for as long as the connection lasts.
    requests: mpsc::UnboundedSender<M>,
}

impl<M: Method> Stream<M> {
    /// If the stream has ended, [`Self::message`] says why.
    pub fn send(&self, request: M) {
        self.requests.unbounded_send(request).ok();
    }

    /// `None` once the member has ended the stream.
    pub async fn message(&mut self) -> Result<Option<M::Reply>, Status> {
        self.replies.message().await
    }
}

/// The header of every reply. Here and in the other messages, unused fields are left out.
#[derive(Clone, Copy, PartialEq, prost::Message)]
pub struct Header {
    #[prost(uint64, tag = "2")]
    pub member_id: u64,
    #[prost(int64, tag = "3")]
    pub revision: i64,
}

/// A reply that says nothing more than that the request was carried out.
#[derive(Clone, Copy, PartialEq, prost::Message)]
pub struct Done {
    #[prost(message, required, tag = "1")]
    pub header: Header,
}

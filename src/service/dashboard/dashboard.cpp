#include "service/dashboard/dashboard.h"

#include "dashboard_files.h"

namespace pagepool {

HttpPages dashboard_pages(std::function<std::string()> status) {
  const auto file = [](const std::string& type, const char* text) {
    return [=] { return HttpReply{.type = type + "; charset=utf-8", .body = text}; };
  };
  return {{"/", file("text/html", kDashboardHtml)},
          {"/dashboard.css", file("text/css", kDashboardCss)},
          {"/dashboard.js", file("text/javascript", kDashboardJs)},
          {"/status.json",
           [status = std::move(status)] { return HttpReply{.type = "application/json", .body = status()}; }}};
}

}  // namespace pagepool
